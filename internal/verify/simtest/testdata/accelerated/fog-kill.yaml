# One fog node is killed in each phase: burst, seal, recovery and publish.
seed: 101
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
intervals: 4
timing: {interval: 8s, cutoff: 3s, deadline: 7500ms}
arrivals: {burst: 1500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 30ms, jitter: 30ms}
faults:
  - {interval: 0, at: -100ms, action: meters_dark, count: 2} # so that sealing waits for the cutoff
  - {interval: 0, at: 700ms, for: 4s, action: kill, fog: [0]}
  - {interval: 1, at: 3s, for: 3s, action: kill, fog: [1]}
  - {interval: 2, at: 3060ms, for: 3s, action: kill, fog: [2]}
  - {interval: 3, at: 3120ms, action: kill, fog: [0]}
expect: {published: 12, on_time_fraction: 1, max_added: 3s}
