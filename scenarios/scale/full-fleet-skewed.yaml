# The whole fleet with uneven neighborhoods and placement. Interval 1 has the storm
# and the fog crashes of full-fleet.yaml, and the center's leader dies at its cutoff.
seed: 14
neighborhoods:
  - {count: 120, meters: 2500}
  - {count: 3720, meters: 500}
  - {count: 960, meters: 250}
fog_nodes: 1200
placement_skew: 0.7
intervals: 2
timing: {interval: 130s, cutoff: 45s, deadline: 120s}
arrivals: {burst: 30s, dropout_fraction: 0.005}
faults:
  - {action: meters_dark, fraction: 0.08, interval: 1, at: -2s}
  - {action: kill, fog: [0, 100, 200, 300, 400, 500, 600, 700, 800, 900, 1000, 1100], interval: 1, at: 15s, for: 60s}
  - {action: kill, fog: [50, 150, 250, 350, 450, 550, 650, 750, 850, 950, 1050, 1150], interval: 1, at: 45s, for: 30s}
  - {action: kill, center: [leader], interval: 1, at: 45s, for: 30s}
expect: {pending: 0}
