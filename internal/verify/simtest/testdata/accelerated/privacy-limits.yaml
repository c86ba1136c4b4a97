# Both sides of each privacy limit, with readings over the whole range. Interval 0
# withholds n0 and n1; interval 1 also n2, n4 and n6.
seed: 118
neighborhoods:
  - {count: 1, meters: 1}
  - {count: 1, meters: 4}
  - {count: 1, meters: 5}
  - {count: 1, meters: 10}
  - {count: 1, meters: 19}
  - {count: 2, meters: 100}
fog_nodes: 3
readings: {min_wh: -8388608, max_wh: 8388608}
intervals: 2
timing: {interval: 14s, cutoff: 3s, deadline: 13s}
arrivals: {burst: 1500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 30ms, jitter: 30ms}
faults:
  - {interval: 1, at: -100ms, action: meters_dark, neighborhoods: [2, 3], count: 1}
  - {interval: 1, at: -100ms, action: meters_dark, neighborhoods: [4], count: 2}
  - {interval: 1, at: -100ms, action: meters_dark, neighborhoods: [5], count: 10}
  - {interval: 1, at: -100ms, action: meters_dark, neighborhoods: [6], count: 11}
expect: {published: 7, withheld: 7}
