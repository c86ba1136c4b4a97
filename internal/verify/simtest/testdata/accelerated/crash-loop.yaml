# A fog node, and then a center node, crashes again soon after each restart.
seed: 110
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
intervals: 4
timing: {interval: 8s, cutoff: 3s, deadline: 7500ms}
arrivals: {burst: 1500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 30ms, jitter: 30ms}
faults:
  - {interval: 0, at: -100ms, action: meters_dark, count: 2} # so that sealing waits for the cutoff
  - {interval: 0, at: 200ms, for: 300ms, repeat: 16, every: 900ms, action: kill, fog: [0]}
  - {interval: 2, at: 200ms, for: 300ms, repeat: 10, every: 1300ms, action: kill, center: [1]}
expect: {published: 12}
