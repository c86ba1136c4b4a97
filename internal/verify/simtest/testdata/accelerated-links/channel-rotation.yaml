# A new epoch's key setup shares a lossy 50 kbit/s channel with the reports, and must not delay a total.
# Thirty times as fast as real time.
seed: 9027
neighborhoods: [{count: 4, meters: 500}]
fog_nodes: 3
placement_skew: 100
intervals: 7
timing: {interval: 30s, cutoff: 1500ms, deadline: 4s}
arrivals: {burst: 1s}
radio: {loss: 0.1, delay: 30ms, bandwidth_kbps: 1500}
faults:
  - {interval: 0, at: 167ms, action: rotate_epoch}
expect: {published: 28, on_time_fraction: 1, min_live_included_fraction: 0.995}
