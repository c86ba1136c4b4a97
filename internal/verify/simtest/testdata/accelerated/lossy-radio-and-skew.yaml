# 15% loss each way, stragglers, skewed clocks on every tier, and clock steps.
seed: 117
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
clock_skew: 300ms
node_clock_skew: 300ms
intervals: 4
timing: {interval: 8s, cutoff: 3s, deadline: 7500ms}
arrivals: {burst: 1500ms, straggler_fraction: 0.02, straggler_max: 4s}
radio: {loss: 0.15, duplicate: 0.05, delay: 20ms, jitter: 60ms}
faults:
  - {interval: 1, at: 700ms, for: 6s, action: clock_step, fog: [0], offset: 1h}
  - {interval: 2, at: 700ms, for: 6s, action: clock_step, fog: [1], offset: -1h}
  - {interval: 3, at: 700ms, for: 6s, action: clock_step, center: [leader], offset: 1h}
expect: {published: 12}
