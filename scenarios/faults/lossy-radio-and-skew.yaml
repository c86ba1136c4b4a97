# 15% loss each way, stragglers, skewed clocks on every tier, and clock steps.
seed: 117
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
clock_skew: 4500ms
node_clock_skew: 4500ms
intervals: 4
timing: {interval: 120s, cutoff: 45s, deadline: 112500ms}
arrivals: {burst: 22500ms, straggler_fraction: 0.02, straggler_max: 60s}
radio: {loss: 0.15, duplicate: 0.05, delay: 300ms, jitter: 900ms}
faults:
  - {interval: 1, at: 10500ms, for: 90s, action: clock_step, fog: [0], offset: 15h}
  - {interval: 2, at: 10500ms, for: 90s, action: clock_step, fog: [1], offset: -15h}
  - {interval: 3, at: 10500ms, for: 90s, action: clock_step, center: [leader], offset: 15h}
expect: {published: 12}
