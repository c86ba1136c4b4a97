# Leaders change while meters drain a backlog, newest first, for longer than a
# deadline. The oldest intervals have no report yet, and must not be lost.
seed: 123
neighborhoods: [{count: 3, meters: 40}]
fog_nodes: 3
intervals: 25
timing: {interval: 1s, cutoff: 3s, deadline: 5s}
arrivals: {burst: 300ms}
radio: {delay: 90ms}
faults:
  - {interval: 0, at: -100ms, for: 24s, action: kill, fog: [0, 1]}
  - {interval: 24, at: 9s, for: 30s, action: kill, fog: [0]}
expect: {published: 75}
