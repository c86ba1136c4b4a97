# A majority of the replicas is down for two deadlines: totals are delayed, never lost.
seed: 108
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
intervals: 4
timing: {interval: 120s, cutoff: 45s, deadline: 112500ms}
arrivals: {burst: 22500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 450ms, jitter: 450ms}
faults:
  - {interval: 0, at: -1500ms, action: meters_dark, count: 2} # so that sealing waits for the cutoff
  - {interval: 0, at: 10500ms, for: 255s, action: kill, fog: [0]}
  - {interval: 0, at: 10500ms, for: 255s, action: pause, fog: [1]}
expect: {published: 12, max_added: 12s}
