# The center's leader fails at the freeze or the publish.
seed: 112
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
intervals: 4
timing: {interval: 8s, cutoff: 3s, deadline: 7500ms}
arrivals: {burst: 1500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 30ms, jitter: 30ms}
faults:
  - {interval: 0, at: -100ms, action: meters_dark, count: 2} # so that sealing waits for the cutoff
  - {interval: 0, at: 3s, for: 3s, action: kill, center: [leader]}
  - {interval: 1, at: 3080ms, for: 5s, action: pause, center: [leader]}
  - {interval: 2, at: 2900ms, for: 5s, action: partition, center: [leader]}
  - {interval: 3, at: 2900ms, for: 5s, action: partition, center: [leader], from: [center], one_way: true}
expect: {published: 12}
