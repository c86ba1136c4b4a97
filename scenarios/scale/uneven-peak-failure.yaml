# Neighborhoods of 250 to 4,000 meters on a slow, lossy radio. At the cutoff of interval 1,
# which has a storm, 5% of the fog nodes and the center's leader fail.
seed: 21
neighborhoods:
  - {count: 5, meters: 4000}
  - {count: 20, meters: 1000}
  - {count: 240, meters: 500}
  - {count: 160, meters: 250}
fog_nodes: 100
intervals: 2
timing: {interval: 130s, cutoff: 45s, deadline: 120s}
arrivals: {burst: 30s, dropout_fraction: 0.005}
radio: {loss: 0.02, delay: 200ms, jitter: 800ms}
clock_skew: 2s
faults:
  - {action: meters_dark, fraction: 0.07, interval: 1, at: -4s}
  - {action: kill, fog: [0, 20, 40, 60, 80], interval: 1, at: 45s, for: 30s}
  - {action: kill, center: [leader], interval: 1, at: 45s, for: 30s}
expect: {pending: 0, on_time_fraction: 1, min_live_included_fraction: 0.995}
