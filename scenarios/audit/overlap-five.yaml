# Two of 5 replicas and two of 5 center nodes fail in different ways. The second
# fault hits the successor during its takeover. Every total is due by its deadline.
seed: 90104
neighborhoods: [{count: 1, meters: 800}, {count: 2, meters: 250}, {count: 7, meters: 60}]
fog_nodes: 7
replicas: 5
center_nodes: 5
placement_skew: 1.8
intervals: 7
timing: {interval: 14s, cutoff: 4500ms, deadline: 12s}
arrivals: {burst: 3s, straggler_fraction: 0.03, straggler_max: 7s, dropout_fraction: 0.02}
radio: {loss: 0.03, duplicate: 0.05, delay: 20ms, jitter: 80ms}
clock_skew: 200ms
readings: {min_wh: -20000, max_wh: 20000}
faults:
  - {interval: 0, at: 1s, for: 7s, action: kill, fog: [0], center: [leader], disk: empty}
  - {interval: 0, at: 1050ms, for: 6s, action: pause, fog: [1]}
  - {interval: 0, at: 4400ms, for: 3s, action: pause, center: [leader]}
  - {interval: 1, at: 3500ms, for: 6s, action: partition, fog: [0], center: [0, 1]}
  - {interval: 1, at: 4450ms, for: 2s, action: kill, fog: [1], disk: old, disk_age: 3s}
  - {interval: 2, at: 4510ms, for: 1s, action: kill, fog: [0, 1], center: [2, 3], disk: old, disk_age: 16s}
  - {interval: 3, at: -500ms, for: 11s, action: partition, fog: [0], from: [meters], one_way: true}
  - {interval: 3, at: 2s, for: 8s, action: partition, fog: [1], from: [center]}
  - {interval: 3, at: 4600ms, for: 4s, action: partition, center: [leader], one_way: true}
  - {interval: 4, at: 500ms, for: 300ms, repeat: 6, every: 1300ms, action: kill, fog: [0], center: [4], disk: empty}
  - {interval: 4, at: 900ms, for: 1100ms, repeat: 4, every: 1900ms, action: pause, fog: [2], center: [0]}
  - {interval: 5, at: 1s, for: 5s, action: disk_full, fog: [1], center: [1]}
  - {interval: 5, at: 4650ms, for: 2s, action: kill, fog: [0], center: [2], disk: corrupt}
  - {interval: 6, at: 2s, action: pause, fog: [0], center: [leader]}
  - {interval: 6, at: 4550ms, action: partition, fog: [1], center: [leader]}
expect: {pending: 0}
