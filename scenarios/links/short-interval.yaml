# Intervals of 6 s with the default cutoff and deadline overlap twenty deep. An outage pushes
# them past their deadline, and they must then publish without their dark meters.
seed: 35
neighborhoods: [{count: 2, meters: 60}]
fog_nodes: 3
intervals: 3
timing: {interval: 6s}
arrivals: {burst: 2s}
faults:
  - {interval: 0, at: -1s, action: meters_dark, count: 2}
  - {interval: 0, at: -1s, for: 125s, action: partition, fog: [0, 1, 2], from: [meters]}
expect: {published: 6, min_live_included_fraction: 1}
