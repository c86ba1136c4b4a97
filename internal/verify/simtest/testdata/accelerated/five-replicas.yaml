# Five replicas and five center nodes lose two of each.
seed: 111
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 5
replicas: 5
center_nodes: 5
intervals: 3
timing: {interval: 8s, cutoff: 3s, deadline: 7500ms}
arrivals: {burst: 1500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 30ms, jitter: 30ms}
faults:
  - {interval: 0, at: -100ms, action: meters_dark, count: 2} # so that sealing waits for the cutoff
  - {interval: 0, at: 700ms, for: 4s, action: kill, fog: [0, 1], center: [3, 4]}
  - {interval: 1, at: 3s, for: 2s, action: kill, fog: [2, 3], disk: empty}
  - {interval: 2, at: 700ms, action: partition, fog: [4, 0]}
expect: {published: 9}
