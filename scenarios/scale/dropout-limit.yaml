# A storm and 1% stragglers leave every neighborhood within a few meters of the 10% limit until
# after the deadline. Each total must be published or withheld by then.
seed: 23
neighborhoods: [{count: 100, meters: 500}, {count: 40, meters: 250}]
fog_nodes: 30
intervals: 2
timing: {interval: 130s, cutoff: 45s, deadline: 120s}
arrivals: {burst: 30s, straggler_fraction: 0.01, straggler_max: 125s, dropout_fraction: 0.005}
radio: {loss: 0.02, delay: 200ms, jitter: 800ms}
clock_skew: 2s
faults:
  - {action: meters_dark, fraction: 0.094, interval: 0, at: -4s}
expect: {pending: 0, on_time_fraction: 1}
