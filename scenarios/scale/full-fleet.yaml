# 2.4 million meters on 1,200 fog nodes, with an ideal radio. In interval 1, a
# storm hits every neighborhood, and 1% of the fog nodes crash in the burst and
# another 1% at the cutoff.
seed: 13
neighborhoods:
  - {count: 4800, meters: 500}
fog_nodes: 1200
intervals: 2
timing: {interval: 130s, cutoff: 45s, deadline: 120s}
arrivals: {burst: 30s, dropout_fraction: 0.005}
faults:
  - {action: meters_dark, fraction: 0.08, interval: 1, at: -2s}
  - {action: kill, fog: [0, 100, 200, 300, 400, 500, 600, 700, 800, 900, 1000, 1100], interval: 1, at: 15s, for: 60s}
  - {action: kill, fog: [50, 150, 250, 350, 450, 550, 650, 750, 850, 950, 1050, 1150], interval: 1, at: 45s, for: 30s}
expect: {pending: 0}
