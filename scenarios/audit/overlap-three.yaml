# One of 3 replicas and one of 3 center nodes fail together, in each phase of an
# interval. A majority of both remains, so every total is due by its deadline.
seed: 90103
neighborhoods: [{count: 1, meters: 900}, {count: 3, meters: 200}, {count: 6, meters: 70}, {count: 1, meters: 5}, {count: 1, meters: 4}]
fog_nodes: 5
placement_skew: 1.5
intervals: 8
timing: {interval: 14s, cutoff: 4500ms, deadline: 12s}
arrivals: {burst: 3s, straggler_fraction: 0.03, straggler_max: 7s, dropout_fraction: 0.015}
radio: {loss: 0.03, duplicate: 0.05, delay: 20ms, jitter: 80ms}
clock_skew: 200ms
node_clock_skew: 50ms
readings: {min_wh: -20000, max_wh: 20000}
faults:
  # Before the close.
  - {interval: 0, at: -200ms, for: 6s, action: pause, fog: [0], center: [leader]}
  # In the burst, with a storm.
  - {interval: 1, at: 0s, for: 10s, action: meters_dark, fraction: 0.08, contiguous: true}
  - {interval: 1, at: 1500ms, for: 2s, action: kill, fog: [0], center: [leader], disk: empty}
  # At the seal, and then while the first node rejoins.
  - {interval: 2, at: 4450ms, for: 3s, action: partition, fog: [0], center: [leader]}
  - {interval: 2, at: 7700ms, for: 2s, action: kill, fog: [1], disk: old, disk_age: 7s}
  # At the freeze.
  - {interval: 3, at: 4510ms, for: 1s, action: kill, fog: [0], center: [leader], disk: old, disk_age: 4s}
  # In the recovery, while holders reboot.
  - {interval: 4, at: 4550ms, for: 2s, action: meters_reboot, fraction: 0.1}
  - {interval: 4, at: 4600ms, for: 5s, action: partition, fog: [0], center: [leader], one_way: true}
  # At the publication.
  - {interval: 5, at: 0s, for: 8s, action: disk_slow, fog: [1], delay: 200ms}
  - {interval: 5, at: 4680ms, for: 4s, action: pause, fog: [0], center: [leader]}
  # When the totals below the floor are about to be withheld.
  - {interval: 6, at: -300ms, for: 13s, action: meters_dark, neighborhoods: [1, 4], fraction: 0.2}
  - {interval: 6, at: 10s, for: 2s, action: kill, fog: [0], center: [leader]}
  # A different replica in each phase.
  - {interval: 7, at: 500ms, for: 1500ms, action: partition, fog: [1], from: [meters]}
  - {interval: 7, at: 2200ms, for: 1500ms, action: pause, fog: [2]}
  - {interval: 7, at: 4400ms, action: kill, fog: [0], center: [leader]}
expect: {pending: 0}
