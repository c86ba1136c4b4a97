# 2.4 million meters behind 2,400 border routers, with relays. The second interval has a storm,
# crashes of 1% of the fog nodes in the burst, pauses of another 1% at the cutoff, and a center failover.
seed: 33
neighborhoods: [{count: 4800, meters: 500}]
fog_nodes: 1200
center_nodes: 4
intervals: 2
timing: {interval: 300s, cutoff: 70s, deadline: 120s}
arrivals: {burst: 30s}
clock_skew: 1s
radio:
  multihop: {phy_kbps: 150, collectors: 2, relays: true, interleaved: true}
faults:
  - {action: meters_dark, fraction: 0.08, interval: 1, at: -3s}
  - {action: kill, fog: [5, 105, 205, 305, 405, 505, 605, 705, 805, 905, 1005, 1105], interval: 1, at: 15s, for: 60s}
  - {action: pause, fog: [55, 155, 255, 355, 455, 555, 655, 755, 855, 955, 1055, 1155], interval: 1, at: 70s, for: 30s}
  - {action: kill, center: [leader], interval: 1, at: 71s, for: 30s}
expect: {published: 9600, on_time_fraction: 0.99, min_live_included_fraction: 0.995}
