# The fleet of stand-in.yaml. Two of its busiest fog nodes die while their share requests are in flight.
seed: 22
neighborhoods:
  - {count: 10, meters: 2500}
  - {count: 310, meters: 500}
  - {count: 80, meters: 250}
fog_nodes: 100
placement_skew: 0.7
intervals: 2
timing: {interval: 130s, cutoff: 45s, deadline: 120s}
arrivals: {burst: 30s, straggler_fraction: 0.005, straggler_max: 80s, dropout_fraction: 0.005}
radio: {loss: 0.02, duplicate: 0.01, delay: 300ms, jitter: 600ms}
clock_skew: 1s
faults:
  - {action: meters_dark, fraction: 0.08, contiguous: true, interval: 1, at: -2s}
  - {action: kill, fog: [0, 3], interval: 1, at: 45500ms, for: 30s}
expect: {pending: 0, on_time_fraction: 1, min_live_included_fraction: 0.995}
