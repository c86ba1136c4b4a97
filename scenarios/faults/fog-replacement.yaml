# A live fog node is replaced in the burst, and then a dead one. The last crash
# leaves only the two new nodes.
seed: 122
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
spare_fog_nodes: 2
intervals: 4
timing: {interval: 120s, cutoff: 45s, deadline: 112500ms}
arrivals: {burst: 22500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 30ms, jitter: 30ms}
faults:
  - {interval: 0, at: -1500ms, action: meters_dark, count: 2} # so that sealing waits for the cutoff
  - {interval: 0, at: 10500ms, action: replace_fog, fog: [0], with: [3]}
  - {interval: 1, at: 10500ms, action: kill, fog: [1]}
  - {interval: 1, at: 15s, action: replace_fog, fog: [1], with: [4]}
  - {interval: 3, at: 10500ms, action: kill, fog: [0, 2]}
expect: {published: 12, on_time_fraction: 1, max_added: 3s}
