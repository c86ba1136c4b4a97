# The backlog of three intervals must drain over a 50 kbit/s channel without delaying the next one.
# Ten times as fast as real time.
seed: 9048
neighborhoods: [{count: 4, meters: 500}]
fog_nodes: 3
placement_skew: 100
intervals: 4
timing: {interval: 24s, cutoff: 4500ms, deadline: 12s}
arrivals: {burst: 3s}
radio: {loss: 0.1, delay: 90ms, bandwidth_kbps: 500}
faults:
  - {interval: 0, at: -100ms, for: 54500ms, action: partition, fog: [0, 1, 2], from: [meters]}
expect: {published: 16, on_time_fraction: 1, min_live_included_fraction: 0.995}
