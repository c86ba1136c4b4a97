# Six center nodes lose power. One never returns, and two return with empty disks.
seed: 13
center_nodes: 6
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
intervals: 3
timing: {interval: 8s, cutoff: 3s, deadline: 7500ms}
arrivals: {burst: 2s, dropout_fraction: 0.01}
faults:
  - {interval: 1, at: -1500ms, action: kill, center: [0]}
  - {interval: 1, at: -1500ms, for: 500ms, action: kill, center: [1, 2], disk: empty}
  - {interval: 1, at: -1500ms, for: 500ms, action: kill, center: [3, 4, 5]}
expect: {published: 9, max_added: 3s}
