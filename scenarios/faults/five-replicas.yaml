# Five replicas and five center nodes lose two of each.
seed: 111
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 5
replicas: 5
center_nodes: 5
intervals: 3
timing: {interval: 120s, cutoff: 45s, deadline: 112500ms}
arrivals: {burst: 22500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 450ms, jitter: 450ms}
faults:
  - {interval: 0, at: -1500ms, action: meters_dark, count: 2} # so that sealing waits for the cutoff
  - {interval: 0, at: 10500ms, for: 60s, action: kill, fog: [0, 1], center: [3, 4]}
  - {interval: 1, at: 45s, for: 30s, action: kill, fog: [2, 3], disk: empty}
  - {interval: 2, at: 10500ms, action: partition, fog: [4, 0]}
expect: {published: 9, max_added: 12s}
