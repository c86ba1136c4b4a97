# The center's leader returns with an empty, old or corrupt disk. No outcome may change.
seed: 113
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
intervals: 4
timing: {interval: 120s, cutoff: 45s, deadline: 112500ms}
arrivals: {burst: 22500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 450ms, jitter: 450ms}
faults:
  - {interval: 0, at: -1500ms, action: meters_dark, count: 2} # so that sealing waits for the cutoff
  - {interval: 0, at: 49500ms, for: 500ms, action: kill, center: [leader], disk: empty}
  - {interval: 1, at: 49500ms, for: 500ms, action: kill, center: [leader], disk: old, disk_age: 135s}
  - {interval: 2, at: 49500ms, for: 500ms, action: kill, center: [leader], disk: corrupt}
expect: {published: 12, max_added: 12s}
