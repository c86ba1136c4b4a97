# A partition that never heals: only fog-0 hears the meters, and only the other two reach each other. All keep the center.
# Each mesh must end with fog-0 as its leader, and keep it although one neighborhood stays below its floor.
seed: 146
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
intervals: 4
timing: {interval: 120s, cutoff: 45s, deadline: 112500ms}
arrivals: {burst: 22500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 30ms, jitter: 30ms}
faults:
  - {interval: 0, at: -1500ms, action: meters_dark, neighborhoods: [1], count: 9}
  - {interval: 0, at: -1500ms, action: partition, fog: [0], from: [fog]}
  - {interval: 0, at: -1500ms, action: partition, fog: [1, 2], from: [meters]}
expect: {published: 8, withheld: 4, min_live_included_fraction: 1, max_leader_changes: 4}
