# 6,000 cellular meters share 250 kbit/s behind a NAT. In the very first interval, other traffic
# leaves them 40% of that for 40 s, during which the leader crashes.
seed: 34
neighborhoods: [{count: 12, meters: 500}]
fog_nodes: 3
placement_skew: 100 # one mesh, with fog node 0 as its primary
intervals: 1
timing: {interval: 300s, cutoff: 45s, deadline: 120s}
arrivals: {burst: 30s, dropout_fraction: 0.005}
radio: {loss: 0.04, delay: 500ms, jitter: 1500ms, bandwidth_kbps: 250, frame_overhead_bytes: 60, nat_timeout: 30s}
faults:
  - {action: radio_degraded, fraction: 0.6, interval: 0, at: 0s, for: 40s}
  - {action: kill, fog: [0], interval: 0, at: 25s}
expect: {published: 12, on_time_fraction: 1, min_live_included_fraction: 0.995}
