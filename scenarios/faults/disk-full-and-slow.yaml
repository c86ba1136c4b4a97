# Full and slow disks on both tiers. In intervals 1 and 4, the full or the slow disk
# is the only one that survives.
seed: 106
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
intervals: 5
timing: {interval: 120s, cutoff: 45s, deadline: 112500ms}
arrivals: {burst: 22500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 450ms, jitter: 450ms}
faults:
  - {interval: 0, at: -1500ms, action: meters_dark, count: 2} # so that sealing waits for the cutoff
  - {interval: 0, at: 10500ms, for: 60s, action: disk_full, fog: [0], center: [leader]}
  - {interval: 1, at: 10500ms, for: 400ms, action: disk_full, fog: [1]}
  - {interval: 1, at: 10500ms, for: 1s, action: kill, fog: [0, 2], disk: empty}
  - {interval: 2, at: -1500ms, for: 105s, action: disk_slow, fog: [2], delay: 4500ms}
  - {interval: 3, at: -1500ms, for: 112500ms, action: disk_slow, center: [leader], delay: 4500ms}
  - {interval: 4, at: -1500ms, for: 15s, action: disk_slow, fog: [1], delay: 1200ms}
  - {interval: 4, at: 10500ms, for: 1s, action: kill, fog: [1]}
  - {interval: 4, at: 10500ms, for: 1s, action: kill, fog: [0, 2], disk: empty}
expect: {published: 15, max_added: 12s}
