# A fog node returns in the middle of an interval with an empty, old or corrupt disk.
seed: 105
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
intervals: 4
timing: {interval: 120s, cutoff: 45s, deadline: 112500ms}
arrivals: {burst: 22500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 30ms, jitter: 30ms}
faults:
  - {interval: 0, at: -1500ms, action: meters_dark, count: 2} # so that sealing waits for the cutoff
  - {interval: 0, at: 15s, for: 300ms, action: kill, fog: [0], disk: empty}
  - {interval: 1, at: 15s, for: 300ms, action: kill, fog: [1], disk: old, disk_age: 12s}
  - {interval: 2, at: 15s, for: 300ms, action: kill, fog: [2], disk: corrupt}
  - {interval: 3, at: 44900ms, for: 300ms, action: kill, fog: [0], disk: old, disk_age: 300s}
expect: {published: 12, on_time_fraction: 1, max_added: 3s}
