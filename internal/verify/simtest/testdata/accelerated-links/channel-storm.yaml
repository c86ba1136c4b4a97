# scale/single-channel.yaml, five times as fast.
seed: 31
neighborhoods: [{count: 4, meters: 500}]
fog_nodes: 3
placement_skew: 100
intervals: 2
timing: {interval: 60s, cutoff: 9s, deadline: 24s}
arrivals: {burst: 400ms}
clock_skew: 400ms
radio: {loss: 0.05, delay: 60ms, jitter: 120ms, bandwidth_kbps: 500, frame_overhead_bytes: 160}
faults:
  - {interval: 1, at: -600ms, action: meters_dark, fraction: 0.08}
  - {interval: 1, at: 4s, action: kill, fog: [0]}
expect: {published: 8, on_time_fraction: 1, min_live_included_fraction: 0.995}
