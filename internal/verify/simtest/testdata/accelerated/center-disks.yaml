# The center's leader returns with an empty, old or corrupt disk. No outcome may change.
seed: 113
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
intervals: 4
timing: {interval: 8s, cutoff: 3s, deadline: 7500ms}
arrivals: {burst: 1500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 30ms, jitter: 30ms}
faults:
  - {interval: 0, at: -100ms, action: meters_dark, count: 2} # so that sealing waits for the cutoff
  - {interval: 0, at: 3300ms, for: 500ms, action: kill, center: [leader], disk: empty}
  - {interval: 1, at: 3300ms, for: 500ms, action: kill, center: [leader], disk: old, disk_age: 9s}
  - {interval: 2, at: 3300ms, for: 500ms, action: kill, center: [leader], disk: corrupt}
expect: {published: 12}
