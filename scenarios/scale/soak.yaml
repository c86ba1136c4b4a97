# 1,000 intervals under random faults, in 34 minutes. Run it with
# --sample-period to see that the fog nodes' memory and disk stay flat.
seed: 17
neighborhoods:
  - {count: 2, meters: 500}
  - {count: 10, meters: 150}
fog_nodes: 5
placement_skew: 0.7
intervals: 1000
timing: {interval: 2s, cutoff: 1500ms, deadline: 8s}
arrivals: {burst: 1s, dropout_fraction: 0.002}
radio: {loss: 0.01, duplicate: 0.01, delay: 10ms, jitter: 20ms}
random_faults: {mean_gap: 6s, max_duration: 6s}
expect: {pending: 0}
