# Over a quarter of the meters are dark at the close, and return in pairs, 4 s apart, across the deadline. The total
# must wait for the last pair.
seed: 1
neighborhoods: [{count: 1, meters: 100}]
fog_nodes: 3
intervals: 2
timing: {interval: 160s, cutoff: 45s, deadline: 120s}
arrivals: {burst: 30s}
faults:
  - {interval: 0, at: -1s, for: 92s, action: meters_dark, count: 2}
  - {interval: 0, at: -1s, for: 96s, action: meters_dark, count: 2}
  - {interval: 0, at: -1s, for: 100s, action: meters_dark, count: 2}
  - {interval: 0, at: -1s, for: 104s, action: meters_dark, count: 2}
  - {interval: 0, at: -1s, for: 108s, action: meters_dark, count: 2}
  - {interval: 0, at: -1s, for: 112s, action: meters_dark, count: 2}
  - {interval: 0, at: -1s, for: 116s, action: meters_dark, count: 2}
  - {interval: 0, at: -1s, for: 120s, action: meters_dark, count: 2}
  - {interval: 0, at: -1s, for: 124s, action: meters_dark, count: 2}
  - {interval: 0, at: -1s, for: 128s, action: meters_dark, count: 2}
  - {interval: 0, at: -1s, for: 132s, action: meters_dark, count: 2}
  - {interval: 0, at: -1s, for: 136s, action: meters_dark, count: 2}
  - {interval: 0, at: -1s, for: 140s, action: meters_dark, count: 2}
  - {interval: 0, at: -1s, for: 144s, action: meters_dark, count: 2}
  - {interval: 0, at: -1s, for: 148s, action: meters_dark, count: 2}
  - {interval: 0, at: -1s, for: 152s, action: meters_dark, count: 2}
expect: {published: 2, published_late: 1, min_included_fraction: 1}
