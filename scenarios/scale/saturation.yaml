# 240,000 reports in 3 s, the rate of the whole fleet, on three fog nodes.
seed: 14
neighborhoods:
  - {count: 8, meters: 2500}
  - {count: 440, meters: 500}
fog_nodes: 3
intervals: 3
timing: {interval: 14s, cutoff: 5s, deadline: 12s}
arrivals: {burst: 3s, dropout_fraction: 0.01}
expect: {published: 1344}
