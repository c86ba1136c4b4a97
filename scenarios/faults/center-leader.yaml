# The center's leader fails at the freeze or the publish.
seed: 112
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
intervals: 4
timing: {interval: 120s, cutoff: 45s, deadline: 112500ms}
arrivals: {burst: 22500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 450ms, jitter: 450ms}
faults:
  - {interval: 0, at: -1500ms, action: meters_dark, count: 2} # so that sealing waits for the cutoff
  - {interval: 0, at: 45s, for: 45s, action: kill, center: [leader]}
  - {interval: 1, at: 46200ms, for: 75s, action: pause, center: [leader]}
  - {interval: 2, at: 43500ms, for: 75s, action: partition, center: [leader]}
  - {interval: 3, at: 43500ms, for: 75s, action: partition, center: [leader], from: [center], one_way: true}
expect: {published: 12, max_added: 12s}
