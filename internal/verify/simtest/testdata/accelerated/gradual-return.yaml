# Over a quarter of the meters are dark at the close, and return in pairs, 4 s apart, across the deadline. The total
# must wait for the last pair. Ten times as fast as real time.
seed: 1
neighborhoods: [{count: 1, meters: 100}]
fog_nodes: 3
intervals: 2
timing: {interval: 16s, cutoff: 4500ms, deadline: 12s}
arrivals: {burst: 3s}
faults:
  - {interval: 0, at: -100ms, for: 9200ms, action: meters_dark, count: 2}
  - {interval: 0, at: -100ms, for: 9600ms, action: meters_dark, count: 2}
  - {interval: 0, at: -100ms, for: 10000ms, action: meters_dark, count: 2}
  - {interval: 0, at: -100ms, for: 10400ms, action: meters_dark, count: 2}
  - {interval: 0, at: -100ms, for: 10800ms, action: meters_dark, count: 2}
  - {interval: 0, at: -100ms, for: 11200ms, action: meters_dark, count: 2}
  - {interval: 0, at: -100ms, for: 11600ms, action: meters_dark, count: 2}
  - {interval: 0, at: -100ms, for: 12000ms, action: meters_dark, count: 2}
  - {interval: 0, at: -100ms, for: 12400ms, action: meters_dark, count: 2}
  - {interval: 0, at: -100ms, for: 12800ms, action: meters_dark, count: 2}
  - {interval: 0, at: -100ms, for: 13200ms, action: meters_dark, count: 2}
  - {interval: 0, at: -100ms, for: 13600ms, action: meters_dark, count: 2}
  - {interval: 0, at: -100ms, for: 14000ms, action: meters_dark, count: 2}
  - {interval: 0, at: -100ms, for: 14400ms, action: meters_dark, count: 2}
  - {interval: 0, at: -100ms, for: 14800ms, action: meters_dark, count: 2}
  - {interval: 0, at: -100ms, for: 15200ms, action: meters_dark, count: 2}
expect: {published: 2, published_late: 1, min_included_fraction: 1}
