# All replicas restart after they have received reports: with all disks, with one, and with none.
seed: 107
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
intervals: 3
timing: {interval: 8s, cutoff: 3s, deadline: 7500ms}
arrivals: {burst: 1500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 30ms, jitter: 30ms}
faults:
  - {interval: 0, at: -100ms, action: meters_dark, count: 2} # so that sealing waits for the cutoff
  - {interval: 0, at: 1s, for: 500ms, action: kill, fog: [0, 1, 2]}
  - {interval: 1, at: 1s, for: 500ms, action: kill, fog: [0], disk: empty}
  - {interval: 1, at: 1s, for: 500ms, action: kill, fog: [1], disk: old, disk_age: 1s}
  - {interval: 1, at: 1s, for: 3s, action: kill, fog: [2]}
  - {interval: 2, at: 2s, for: 500ms, action: kill, fog: [0, 1, 2], disk: empty}
expect: {published: 9}
