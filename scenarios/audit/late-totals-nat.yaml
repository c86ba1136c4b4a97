# The faults of late-totals.yaml, with the meters behind a NAT.
seed: 90120
neighborhoods: [{count: 1, meters: 400}, {count: 3, meters: 80}]
fog_nodes: 3
center_nodes: 6
intervals: 6
timing: {interval: 24s, cutoff: 4500ms, deadline: 12s}
arrivals: {burst: 3s}
radio: {loss: 0.02, duplicate: 0.02, delay: 20ms, jitter: 80ms, nat_timeout: 3s}
faults:
  - {interval: 0, at: -300ms, action: meters_dark, neighborhoods: [3], count: 9}
  - {interval: 0, at: -300ms, for: 14s, repeat: 6, every: 24s, action: meters_dark, fraction: 0.2}
  # Every replica loses power, and one its disk.
  - {interval: 0, at: 14500ms, for: 1s, action: kill, fog: [0], disk: empty}
  - {interval: 0, at: 14500ms, for: 1s, action: kill, fog: [1, 2]}
  # Every replica loses the reports of the meters that never were dark.
  - {interval: 1, at: 13s, for: 500ms, action: kill, fog: [0, 1, 2], disk: old, disk_age: 14s}
  - {interval: 2, at: 14s, for: 5s, action: partition, fog: [0], center: [leader]}
  - {interval: 3, at: 13s, for: 8s, action: disk_slow, fog: [1], center: [leader], delay: 300ms}
  - {interval: 4, at: 13s, for: 8s, action: clock_step, fog: [0, 1, 2], center: [0, 1, 2, 3, 4, 5], offset: 720h}
  # Both tiers lose power, and one machine of each stays down.
  - {interval: 5, at: 15s, action: kill, fog: [0], center: [0]}
  - {interval: 5, at: 15s, for: 500ms, action: kill, fog: [1, 2], center: [1, 2, 3, 4, 5]}
expect: {published: 18, published_late: 18, withheld: 6}
