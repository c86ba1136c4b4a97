# A new epoch's key setup shares a lossy 50 kbit/s channel with the reports, and must not delay a total.
# long/ has this with intervals of 15 minutes, which leave time for all four neighborhoods to rotate.
seed: 9027
neighborhoods: [{count: 4, meters: 500}]
fog_nodes: 3
placement_skew: 100
intervals: 7
timing: {interval: 130s, cutoff: 45s, deadline: 120s}
arrivals: {burst: 30s}
radio: {loss: 0.1, delay: 900ms, bandwidth_kbps: 50}
faults:
  - {interval: 0, at: 5010ms, action: rotate_epoch, neighborhoods: [0]}
expect: {published: 28, on_time_fraction: 1, min_live_included_fraction: 0.995}
