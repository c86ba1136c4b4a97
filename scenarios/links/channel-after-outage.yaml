# The backlog of three intervals must drain over a 50 kbit/s channel without delaying the next one.
seed: 9048
neighborhoods: [{count: 4, meters: 500}]
fog_nodes: 3
placement_skew: 100
intervals: 4
timing: {interval: 240s, cutoff: 45s, deadline: 120s}
arrivals: {burst: 30s}
radio: {loss: 0.1, delay: 900ms, bandwidth_kbps: 50}
faults:
  - {interval: 0, at: -1s, for: 545s, action: partition, fog: [0, 1, 2], from: [meters]}
expect: {published: 16, on_time_fraction: 1, min_live_included_fraction: 0.995}
