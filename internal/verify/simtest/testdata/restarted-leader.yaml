# The leader restarts just before its followers would replace it, and just before the cutoff of totals with dark meters.
seed: 105
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
intervals: 3
timing: {interval: 120s, cutoff: 45s, deadline: 112500ms}
arrivals: {burst: 22500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 30ms, jitter: 30ms}
faults:
  - {interval: 0, at: -1500ms, action: meters_dark, count: 2}
  - {interval: 0, at: 44900ms, for: 850ms, action: kill, fog: [0]}
  - {interval: 1, at: 44900ms, for: 850ms, action: kill, fog: [1]}
  - {interval: 2, at: 44900ms, for: 850ms, action: kill, fog: [2]}
expect: {published: 9, on_time_fraction: 1, max_added: 3s}
