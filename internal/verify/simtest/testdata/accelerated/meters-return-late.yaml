# With one replica dead, whole neighborhoods return 50, 60, 70 and 90 s after the close, and none
# may be lost or leave a meter out. Ten times as fast as real time.
seed: 9050
neighborhoods: [{count: 13, meters: 60}]
fog_nodes: 3
intervals: 2
timing: {interval: 13s, cutoff: 4500ms, deadline: 12s}
arrivals: {burst: 3s}
faults:
  - {interval: 0, at: -100ms, action: kill, fog: [0]}
  - {interval: 1, at: -100ms, for: 5100ms, action: meters_dark, neighborhoods: [0, 1, 2], fraction: 1}
  - {interval: 1, at: -100ms, for: 6100ms, action: meters_dark, neighborhoods: [3, 4, 5], fraction: 1}
  - {interval: 1, at: -100ms, for: 7100ms, action: meters_dark, neighborhoods: [6, 7, 8], fraction: 1}
  - {interval: 1, at: -100ms, for: 9100ms, action: meters_dark, neighborhoods: [10, 11, 12], fraction: 1}
expect: {published: 26, on_time_fraction: 1, min_included_fraction: 1}
