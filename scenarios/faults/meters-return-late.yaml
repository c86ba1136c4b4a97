# With one replica dead, whole neighborhoods return 50, 60, 70 and 90 s after the close, and none
# may be lost or leave a meter out.
seed: 9050
neighborhoods: [{count: 13, meters: 60}]
fog_nodes: 3
intervals: 2
timing: {interval: 130s, cutoff: 45s, deadline: 120s}
arrivals: {burst: 30s}
faults:
  - {interval: 0, at: -1s, action: kill, fog: [0]}
  - {interval: 1, at: -1s, for: 51s, action: meters_dark, neighborhoods: [0, 1, 2], fraction: 1}
  - {interval: 1, at: -1s, for: 61s, action: meters_dark, neighborhoods: [3, 4, 5], fraction: 1}
  - {interval: 1, at: -1s, for: 71s, action: meters_dark, neighborhoods: [6, 7, 8], fraction: 1}
  - {interval: 1, at: -1s, for: 91s, action: meters_dark, neighborhoods: [10, 11, 12], fraction: 1}
expect: {published: 26, on_time_fraction: 1, min_included_fraction: 1}
