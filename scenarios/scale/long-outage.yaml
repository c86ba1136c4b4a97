# A majority of the replicas is down for 96 intervals. The backlog must drain
# without making a current total late.
seed: 16
neighborhoods:
  - {count: 3, meters: 200}
fog_nodes: 3
intervals: 120
timing: {interval: 4s, cutoff: 1500ms, deadline: 3500ms}
arrivals: {burst: 1s, dropout_fraction: 0.005}
faults:
  - {action: kill, fog: [0, 1], interval: 1, at: 500ms, for: 384s}
expect: {published: 360}
