# Majorities restart with old, empty and corrupt disks after they have received reports.
# Every total must be published.
seed: 90106
neighborhoods: [{count: 1, meters: 700}, {count: 5, meters: 90}]
fog_nodes: 3
center_nodes: 5
intervals: 7
timing: {interval: 14s, cutoff: 4500ms, deadline: 12s}
arrivals: {burst: 3s, straggler_fraction: 0.04, straggler_max: 7s, dropout_fraction: 0.01}
radio: {loss: 0.02, duplicate: 0.05, delay: 20ms, jitter: 80ms}
faults:
  # The lost suffix is under 10% of the reports, so a total without it would be published.
  - {interval: 0, at: 3300ms, for: 500ms, action: kill, fog: [0, 1], disk: old, disk_age: 400ms}
  - {interval: 0, at: 3300ms, for: 5s, action: kill, fog: [2]}
  # Two replicas store reports. Then one is rolled back and the other is absent.
  - {interval: 1, at: 500ms, for: 3s, action: partition, fog: [2]}
  - {interval: 1, at: 3400ms, for: 300ms, action: kill, fog: [0], center: [0, 1], disk: old, disk_age: 500ms}
  - {interval: 1, at: 3400ms, for: 7s, action: pause, fog: [1]}
  # Every process dies at the freeze.
  - {interval: 2, at: 4510ms, for: 1s, action: kill, fog: [0, 2], center: [1, 3], disk: empty}
  - {interval: 2, at: 4510ms, for: 3s, action: kill, fog: [1], center: [0, 2, 4]}
  # Center disks go back to before outcomes that clients have read.
  - {interval: 3, at: 5s, for: 500ms, action: kill, center: [2, 4], disk: old, disk_age: 20s}
  - {interval: 3, at: 5s, for: 4s, action: pause, center: [0, 1]}
  - {interval: 4, at: 2900ms, for: 500ms, action: kill, fog: [1, 2], center: [leader], disk: corrupt}
  - {interval: 4, at: 2900ms, for: 4s, action: partition, fog: [0]}
  # A bare center majority commits, and one of its members forgets that.
  - {interval: 5, at: 2s, for: 4500ms, action: partition, center: [3, 4]}
  - {interval: 5, at: 6200ms, for: 200ms, action: kill, center: [2], disk: old, disk_age: 5s}
  - {interval: 5, at: 6200ms, for: 4s, action: partition, center: [0, 1]}
  - {interval: 6, at: 2800ms, for: 200ms, action: kill, fog: [0], disk: empty}
  - {interval: 6, at: 3100ms, for: 200ms, action: kill, fog: [1], disk: empty}
  - {interval: 6, at: 3400ms, for: 2s, action: kill, fog: [2]}
expect: {published: 42}
