# A new epoch's key setup shares a lossy 50 kbit/s channel with the reports of 2,000 meters, and must not delay a total.
# long/ rotates all of them, in intervals of 15 minutes. Here a twentieth rotate, in a twentieth of that idle time.
seed: 9027
neighborhoods: [{count: 1, meters: 100}, {count: 1, meters: 400}, {count: 3, meters: 500}]
fog_nodes: 3
placement_skew: 100
intervals: 6
timing: {interval: 160s, cutoff: 45s, deadline: 120s}
arrivals: {burst: 30s}
radio: {loss: 0.1, delay: 900ms, bandwidth_kbps: 50}
faults:
  - {interval: 0, at: 5010ms, action: rotate_epoch, neighborhoods: [0]}
expect: {published: 30, on_time_fraction: 1, min_live_included_fraction: 0.995}
