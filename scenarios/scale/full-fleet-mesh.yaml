# 2.4 million meters on 1,200 meshes of 150 kbit/s, with a storm and node faults in the second interval.
seed: 33
neighborhoods: [{count: 4800, meters: 500}]
fog_nodes: 1200
center_nodes: 4
intervals: 2
timing: {interval: 180s, cutoff: 45s, deadline: 120s}
arrivals: {burst: 30s, dropout_fraction: 0.002}
clock_skew: 2s
radio: {loss: 0.05, delay: 300ms, jitter: 600ms, bandwidth_kbps: 150, frame_overhead_bytes: 160, multicast_cost: 10}
faults:
  - {interval: 1, at: -3s, action: meters_dark, fraction: 0.08}
  - {interval: 1, at: 15s, for: 60s, action: kill, fog: [5, 105, 205, 305, 405, 505, 605, 705, 805, 905, 1005, 1105]}
  - {interval: 1, at: 45s, for: 30s, action: pause, fog: [55, 155, 255, 355, 455, 555, 655, 755, 855, 955, 1055, 1155]}
  - {interval: 1, at: 46s, for: 30s, action: kill, center: [leader]}
expect: {published: 9600, on_time_fraction: 1, min_live_included_fraction: 0.995}
