# A live fog node is replaced in the burst, and then a dead one. The last crash
# leaves only the two new nodes.
seed: 122
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
spare_fog_nodes: 2
intervals: 4
timing: {interval: 8s, cutoff: 3s, deadline: 7500ms}
arrivals: {burst: 1500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 30ms, jitter: 30ms}
faults:
  - {interval: 0, at: -100ms, action: meters_dark, count: 2} # so that sealing waits for the cutoff
  - {interval: 0, at: 700ms, action: replace_fog, fog: [0], with: [3]}
  - {interval: 1, at: 700ms, action: kill, fog: [1]}
  - {interval: 1, at: 1s, action: replace_fog, fog: [1], with: [4]}
  - {interval: 3, at: 700ms, action: kill, fog: [0, 2]}
expect: {published: 12, on_time_fraction: 1, max_added: 3s}
