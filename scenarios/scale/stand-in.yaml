# A twelfth of the fleet, unevenly placed, on a slow and lossy radio, with the
# production burst, cutoff and deadline. Interval 1 has a storm and six crashes.
seed: 12
neighborhoods:
  - {count: 10, meters: 2500}
  - {count: 310, meters: 500}
  - {count: 80, meters: 250}
fog_nodes: 100
placement_skew: 0.7
intervals: 2
timing: {interval: 130s, cutoff: 45s, deadline: 120s}
arrivals: {burst: 30s, straggler_fraction: 0.005, straggler_max: 80s, dropout_fraction: 0.005}
radio: {loss: 0.02, duplicate: 0.01, delay: 300ms, jitter: 600ms}
clock_skew: 1s
faults:
  - {action: meters_dark, fraction: 0.08, contiguous: true, interval: 1, at: -2s}
  - {action: kill, fog: [0, 20, 40, 60], interval: 1, at: 15s, for: 60s}
  - {action: kill, fog: [70, 90], disk: empty, interval: 1, at: 45s, for: 20s}
expect: {pending: 0}
