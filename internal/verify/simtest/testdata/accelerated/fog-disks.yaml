# A fog node returns in the middle of an interval with an empty, old or corrupt disk.
seed: 105
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
intervals: 4
timing: {interval: 8s, cutoff: 3s, deadline: 7500ms}
arrivals: {burst: 1500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 30ms, jitter: 30ms}
faults:
  - {interval: 0, at: -100ms, action: meters_dark, count: 2} # so that sealing waits for the cutoff
  - {interval: 0, at: 1s, for: 300ms, action: kill, fog: [0], disk: empty}
  - {interval: 1, at: 1s, for: 300ms, action: kill, fog: [1], disk: old, disk_age: 800ms}
  - {interval: 2, at: 1s, for: 300ms, action: kill, fog: [2], disk: corrupt}
  - {interval: 3, at: 2900ms, for: 300ms, action: kill, fog: [0], disk: old, disk_age: 20s}
expect: {published: 12, on_time_fraction: 1, max_added: 3s}
