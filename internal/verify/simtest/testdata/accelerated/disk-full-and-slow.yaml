# Full and slow disks on both tiers. In intervals 1 and 4, the full or the slow disk
# is the only one that survives.
seed: 106
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
intervals: 5
timing: {interval: 8s, cutoff: 3s, deadline: 7500ms}
arrivals: {burst: 1500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 30ms, jitter: 30ms}
faults:
  - {interval: 0, at: -100ms, action: meters_dark, count: 2} # so that sealing waits for the cutoff
  - {interval: 0, at: 700ms, for: 4s, action: disk_full, fog: [0], center: [leader]}
  - {interval: 1, at: 700ms, for: 400ms, action: disk_full, fog: [1]}
  - {interval: 1, at: 700ms, for: 1s, action: kill, fog: [0, 2], disk: empty}
  - {interval: 2, at: -100ms, for: 7s, action: disk_slow, fog: [2], delay: 300ms}
  - {interval: 3, at: -100ms, for: 7500ms, action: disk_slow, center: [leader], delay: 300ms}
  - {interval: 4, at: -100ms, for: 1s, action: disk_slow, fog: [1], delay: 80ms}
  - {interval: 4, at: 700ms, for: 1s, action: kill, fog: [1]}
  - {interval: 4, at: 700ms, for: 1s, action: kill, fog: [0, 2], disk: empty}
expect: {published: 15}
