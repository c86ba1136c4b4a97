# Meshes lose two or all three replicas until after the deadline. Their totals should follow the
# return, 150 s after the close, within 15 s.
seed: 24
neighborhoods: [{count: 1, meters: 4000}, {count: 31, meters: 500}]
fog_nodes: 10
intervals: 1
arrivals: {burst: 30s, dropout_fraction: 0.005}
radio: {loss: 0.02, delay: 200ms, jitter: 800ms}
clock_skew: 2s
faults:
  - {action: meters_dark, fraction: 0.07, interval: 0, at: -4s}
  - {action: kill, fog: [0, 1, 2, 5, 6], interval: 0, at: 15s, for: 135s}
expect: {pending: 0, withheld: 0, min_live_included_fraction: 0.995}
