# The whole center is down for two deadlines, and later every node restarts at once.
seed: 114
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
intervals: 4
timing: {interval: 120s, cutoff: 45s, deadline: 112500ms}
arrivals: {burst: 22500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 450ms, jitter: 450ms}
faults:
  - {interval: 0, at: -1500ms, action: meters_dark, count: 2} # so that sealing waits for the cutoff
  - {interval: 0, at: 45900ms, for: 195s, action: kill, center: [0, 1, 2]}
  - {interval: 3, at: 10500ms, for: 500ms, action: kill, fog: [0, 1, 2], center: [0, 1, 2]}
expect: {published: 12}
