# The whole center is down for two deadlines, and later every node restarts at once.
seed: 114
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
intervals: 4
timing: {interval: 8s, cutoff: 3s, deadline: 7500ms}
arrivals: {burst: 1500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 30ms, jitter: 30ms}
faults:
  - {interval: 0, at: -100ms, action: meters_dark, count: 2} # so that sealing waits for the cutoff
  - {interval: 0, at: 3060ms, for: 13s, action: kill, center: [0, 1, 2]}
  - {interval: 3, at: 700ms, for: 500ms, action: kill, fog: [0, 1, 2], center: [0, 1, 2]}
expect: {published: 12}
