# 1,000 intervals and five epochs under random faults, with meter swaps and faulty
# meters, in 34 minutes. Run it with --sample-period to see the nodes' memory and disk.
seed: 17
neighborhoods:
  - {count: 2, meters: 500}
  - {count: 10, meters: 150}
fog_nodes: 5
center_nodes: 4
placement_skew: 0.7
intervals: 1000
timing: {interval: 2s, cutoff: 1500ms, deadline: 8s}
arrivals: {burst: 1s, dropout_fraction: 0.002}
radio: {loss: 0.01, duplicate: 0.01, delay: 10ms, jitter: 20ms}
random_faults: {mean_gap: 6s, max_duration: 6s}
faults:
  - {interval: 190, at: 100ms, repeat: 4, every: 400s, action: rotate_epoch}
  - {interval: 40, at: 100ms, repeat: 10, every: 200s, action: swap_meters, neighborhoods: [0, 2, 3], count: 1}
  - {interval: 20, at: -100ms, for: 30s, repeat: 5, every: 400s, action: corrupt_reports, neighborhoods: [1, 4], count: 1}
  - {interval: 110, at: -100ms, for: 30s, repeat: 5, every: 400s, action: wrong_holders, neighborhoods: [0, 5], count: 2}
expect: {pending: 0}
