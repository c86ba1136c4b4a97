# Leaders change while meters drain a backlog, newest first, for longer than a
# deadline. The oldest intervals have no report yet, and must not be lost.
seed: 123
neighborhoods: [{count: 3, meters: 40}]
fog_nodes: 3
intervals: 25
timing: {interval: 15s, cutoff: 45s, deadline: 75s}
arrivals: {burst: 4500ms}
radio: {delay: 1350ms}
faults:
  - {interval: 0, at: -1500ms, for: 360s, action: kill, fog: [0, 1]}
  - {interval: 24, at: 135s, for: 450s, action: kill, fog: [0]}
expect: {published: 75}
