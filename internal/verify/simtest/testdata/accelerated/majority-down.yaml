# A majority of the replicas is down for two deadlines: totals are delayed, never lost.
seed: 108
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
intervals: 4
timing: {interval: 8s, cutoff: 3s, deadline: 7500ms}
arrivals: {burst: 1500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 30ms, jitter: 30ms}
faults:
  - {interval: 0, at: -100ms, action: meters_dark, count: 2} # so that sealing waits for the cutoff
  - {interval: 0, at: 700ms, for: 17s, action: kill, fog: [0]}
  - {interval: 0, at: 700ms, for: 17s, action: pause, fog: [1]}
expect: {published: 12}
