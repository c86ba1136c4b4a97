# 2,000 meters share one channel of 100 kbit/s. After a calm interval, 8% go dark and the leader crashes.
seed: 31
neighborhoods: [{count: 4, meters: 500}]
fog_nodes: 3
placement_skew: 100
intervals: 2
timing: {interval: 300s, cutoff: 45s, deadline: 120s}
arrivals: {burst: 2s}
clock_skew: 2s
radio: {loss: 0.05, delay: 300ms, jitter: 600ms, bandwidth_kbps: 100, frame_overhead_bytes: 160}
faults:
  - {interval: 1, at: -3s, action: meters_dark, fraction: 0.08}
  - {interval: 1, at: 20s, action: kill, fog: [0]}
expect: {published: 8, on_time_fraction: 1, min_live_included_fraction: 0.995}
