# One channel has half of its rate for a minute of interval 2, and the totals of the next intervals must be on time
# again. Meanwhile an epoch rotates, leaders fail, and about 10% of the meters are dark until near the deadline.
seed: 123
scheme: elgamal # The bandwidth is chosen for its report size. TestFaults scales it for paillier.
neighborhoods: [{count: 1, meters: 500}, {count: 1, meters: 150}, {count: 1, meters: 30}, {count: 1, meters: 11}]
fog_nodes: 3
center_nodes: 6
placement_skew: 100
intervals: 5
timing: {interval: 150s, cutoff: 45s, deadline: 120s}
arrivals: {burst: 30s, straggler_fraction: 0.003, straggler_max: 80s}
clock_skew: 2s
radio: {loss: 0.05, duplicate: 0.01, delay: 300ms, jitter: 600ms, bandwidth_kbps: 100, frame_overhead_bytes: 160}
faults:
  - {interval: 0, at: 45100ms, action: rotate_epoch}
  - {interval: 0, at: -1s, for: 135s, action: meters_dark, neighborhoods: [1], count: 15}
  - {interval: 0, at: -1s, for: 110s, action: meters_dark, neighborhoods: [2], count: 4}
  - {interval: 0, at: -400ms, for: 10s, action: meters_reboot, neighborhoods: [3], fraction: 1, after_ack: true}
  - {interval: 0, at: 43800ms, for: 2s, action: partition, fog: [2], from: [fog, center, meters], one_way: true}
  - {interval: 1, at: -1s, for: 135s, action: meters_dark, neighborhoods: [0], count: 51}
  - {interval: 1, at: -1s, for: 100s, action: meters_dark, neighborhoods: [1], count: 15}
  - {interval: 1, at: -1s, for: 135s, action: meters_dark, neighborhoods: [2], count: 2}
  - {interval: 1, at: 44600ms, for: 2s, action: kill, fog: [0], disk: old, disk_age: 20s}
  - {interval: 2, at: -1s, for: 135s, action: meters_dark, neighborhoods: [2], count: 4}
  - {interval: 2, at: 21300ms, for: 60s, action: radio_degraded, fraction: 0.5}
  - {interval: 2, at: 46800ms, for: 40s, action: kill, fog: [0], disk: keep}
  - {interval: 3, at: -1s, for: 60s, action: meters_dark, neighborhoods: [0], count: 48}
  - {interval: 3, at: -1s, for: 135s, action: meters_dark, neighborhoods: [1], count: 13}
  - {interval: 3, at: -1s, for: 135s, action: meters_dark, neighborhoods: [2], count: 1}
  - {interval: 3, at: 20500ms, for: 40s, action: kill, fog: [0], disk: empty}
  - {interval: 4, at: -1s, for: 135s, action: meters_dark, neighborhoods: [0], count: 49}
  - {interval: 4, at: -1s, for: 135s, action: meters_dark, neighborhoods: [1], count: 13}
  - {interval: 4, at: -1s, for: 100s, action: meters_dark, neighborhoods: [2], count: 4}
  - {interval: 4, at: 46900ms, for: 2s, action: meters_reboot, neighborhoods: [1], fraction: 1}
  - {interval: 4, at: 50s, for: 2s, action: kill, fog: [0], disk: empty}
  - {interval: 4, at: 53600ms, for: 5s, action: kill, center: [leader], disk: empty}
expect: {published: 20}
