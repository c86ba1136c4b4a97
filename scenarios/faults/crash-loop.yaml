# A fog node, and then a center node, crashes again soon after each restart.
seed: 110
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
intervals: 4
timing: {interval: 120s, cutoff: 45s, deadline: 112500ms}
arrivals: {burst: 22500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 450ms, jitter: 450ms}
faults:
  - {interval: 0, at: -1500ms, action: meters_dark, count: 2} # so that sealing waits for the cutoff
  - {interval: 0, at: 3s, for: 300ms, repeat: 240, every: 900ms, action: kill, fog: [0]}
  - {interval: 2, at: 3s, for: 300ms, repeat: 150, every: 1300ms, action: kill, center: [1]}
expect: {published: 12, max_added: 12s}
