# One channel has half of its rate for a minute of interval 2, and the totals of the next intervals must be on time
# again. Meanwhile an epoch rotates, leaders fail, and about 10% of the meters are dark until near the deadline.
# Ten times as fast as real time.
seed: 123
scheme: elgamal # The bandwidth is chosen for its report size. TestFaults scales it for paillier.
neighborhoods: [{count: 1, meters: 500}, {count: 1, meters: 150}, {count: 1, meters: 30}, {count: 1, meters: 11}]
fog_nodes: 3
center_nodes: 6
placement_skew: 100
intervals: 5
timing: {interval: 15s, cutoff: 4500ms, deadline: 12s}
arrivals: {burst: 3s, straggler_fraction: 0.003, straggler_max: 8s}
clock_skew: 200ms
radio: {loss: 0.05, duplicate: 0.01, delay: 30ms, jitter: 60ms, bandwidth_kbps: 1000, frame_overhead_bytes: 160}
faults:
  - {interval: 0, at: 4510ms, action: rotate_epoch}
  - {interval: 0, at: -100ms, for: 13500ms, action: meters_dark, neighborhoods: [1], count: 15}
  - {interval: 0, at: -100ms, for: 11s, action: meters_dark, neighborhoods: [2], count: 4}
  - {interval: 0, at: -40ms, for: 1s, action: meters_reboot, neighborhoods: [3], fraction: 1, after_ack: true}
  - {interval: 0, at: 4380ms, for: 200ms, action: partition, fog: [2], from: [fog, center, meters], one_way: true}
  - {interval: 1, at: -100ms, for: 13500ms, action: meters_dark, neighborhoods: [0], count: 51}
  - {interval: 1, at: -100ms, for: 10s, action: meters_dark, neighborhoods: [1], count: 15}
  - {interval: 1, at: -100ms, for: 13500ms, action: meters_dark, neighborhoods: [2], count: 2}
  - {interval: 1, at: 4460ms, for: 200ms, action: kill, fog: [0], disk: old, disk_age: 2s}
  - {interval: 2, at: -100ms, for: 13500ms, action: meters_dark, neighborhoods: [2], count: 4}
  - {interval: 2, at: 2130ms, for: 6s, action: radio_degraded, fraction: 0.5}
  - {interval: 2, at: 4680ms, for: 4s, action: kill, fog: [0], disk: keep}
  - {interval: 3, at: -100ms, for: 6s, action: meters_dark, neighborhoods: [0], count: 48}
  - {interval: 3, at: -100ms, for: 13500ms, action: meters_dark, neighborhoods: [1], count: 13}
  - {interval: 3, at: -100ms, for: 13500ms, action: meters_dark, neighborhoods: [2], count: 1}
  - {interval: 3, at: 2050ms, for: 4s, action: kill, fog: [0], disk: empty}
  - {interval: 4, at: -100ms, for: 13500ms, action: meters_dark, neighborhoods: [0], count: 49}
  - {interval: 4, at: -100ms, for: 13500ms, action: meters_dark, neighborhoods: [1], count: 13}
  - {interval: 4, at: -100ms, for: 10s, action: meters_dark, neighborhoods: [2], count: 4}
  - {interval: 4, at: 4690ms, for: 200ms, action: meters_reboot, neighborhoods: [1], fraction: 1}
  - {interval: 4, at: 5s, for: 200ms, action: kill, fog: [0], disk: empty}
  - {interval: 4, at: 5360ms, for: 500ms, action: kill, center: [leader], disk: empty}
expect: {published: 20}
