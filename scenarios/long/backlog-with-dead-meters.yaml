# The fog cannot reach its meters for eight intervals, and 1% of them are dead. No backlog total can be complete,
# and all must be published within two deadlines. The intervals have no idle time.
seed: 18
scheme: elgamal # The bandwidth is chosen for its report size. TestFaults scales it for paillier.
neighborhoods: [{count: 2, meters: 100}]
fog_nodes: 3
placement_skew: 100
intervals: 9
timing: {interval: 120s, cutoff: 45s, deadline: 120s}
arrivals: {burst: 30s}
radio: {loss: 0.05, duplicate: 0.01, delay: 300ms, jitter: 600ms, bandwidth_kbps: 100, frame_overhead_bytes: 160}
faults:
  - {interval: 0, at: -1005ms, action: meters_dark, count: 1}
  - {interval: 1, at: -1005ms, for: 945s, action: partition, fog: [0, 1, 2], from: [meters]}
expect: {published: 18, min_live_included_fraction: 0.995}
