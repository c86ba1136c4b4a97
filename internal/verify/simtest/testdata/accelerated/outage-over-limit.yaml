# 15% of the meters are dark for five minutes, with their readings. The total is withheld by its deadline, and
# published with every meter after their return. Ten times as fast as real time.
seed: 1
neighborhoods: [{count: 1, meters: 100}]
fog_nodes: 3
intervals: 2
timing: {interval: 34s, cutoff: 4500ms, deadline: 12s}
arrivals: {burst: 3s}
faults:
  - {interval: 0, at: -100ms, for: 30s, action: meters_dark, fraction: 0.15}
expect: {published: 2, published_late: 1, min_included_fraction: 1}
