# The simulator's version of `run.sh nat`.
seed: 41
neighborhoods: [{count: 1, meters: 200}]
fog_nodes: 3
center_nodes: 1
intervals: 2
timing: {interval: 60s, cutoff: 9s, deadline: 24s}
arrivals: {burst: 0s}
radio: {loss: 0.05, nat_timeout: 6s}
faults:
  - {interval: 1, at: -2s, action: meters_dark, count: 16}
  - {interval: 1, at: 4s, action: kill, fog: [0]}
expect: {published: 2, on_time_fraction: 1}
