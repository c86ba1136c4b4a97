# The fog cannot reach its meters for eight intervals, and 1% of them are dead. No backlog total can be complete,
# and all must be published within two deadlines. Fifteen times as fast as real time, without the idle time.
seed: 18
scheme: elgamal # The bandwidth is chosen for its report size. TestFaults scales it for paillier.
neighborhoods: [{count: 2, meters: 100}]
fog_nodes: 3
placement_skew: 100
intervals: 9
timing: {interval: 8s, cutoff: 3s, deadline: 8s}
arrivals: {burst: 2s}
radio: {loss: 0.05, duplicate: 0.01, delay: 20ms, jitter: 40ms, bandwidth_kbps: 1500, frame_overhead_bytes: 160}
faults:
  - {interval: 0, at: -67ms, action: meters_dark, count: 1}
  - {interval: 1, at: -67ms, for: 63s, action: partition, fog: [0, 1, 2], from: [meters]}
expect: {published: 18, min_live_included_fraction: 0.995}
