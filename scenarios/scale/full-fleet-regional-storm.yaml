# Intervals 0 and 1 are those of full-fleet-multihop.yaml. Then 30% of the meters of a tenth of the substations
# are dark for three intervals, and return 100 s before the last close. Their 1,440 totals are withheld first.
seed: 33
neighborhoods: [{count: 4800, meters: 500}]
fog_nodes: 1200
center_nodes: 4
intervals: 6
timing: {interval: 300s, cutoff: 70s, deadline: 120s}
arrivals: {burst: 30s}
clock_skew: 1s
radio:
  multihop: {phy_kbps: 150, collectors: 2, relays: true, interleaved: true}
faults:
  - {action: meters_dark, fraction: 0.08, interval: 1, at: -3s, for: 203s}
  - {action: kill, fog: [5, 105, 205, 305, 405, 505, 605, 705, 805, 905, 1005, 1105], interval: 1, at: 15s, for: 60s}
  - {action: pause, fog: [55, 155, 255, 355, 455, 555, 655, 755, 855, 955, 1055, 1155], interval: 1, at: 70s, for: 30s}
  - {action: kill, center: [leader], interval: 1, at: 71s, for: 30s}
  - {action: meters_dark, fraction: 0.3, substations: 120, interval: 1, at: 200s, for: 900s}
expect: {published: 28800, on_time_fraction: 0.99, min_live_included_fraction: 0.995}
