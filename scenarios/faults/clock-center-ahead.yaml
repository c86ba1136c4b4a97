# Every center clock is 300 days ahead for a while. No total may expire.
seed: 9022
neighborhoods:
  - {count: 1, meters: 500}
  - {count: 1, meters: 37}
  - {count: 1, meters: 210}
  - {count: 1, meters: 12}
  - {count: 1, meters: 120}
fog_nodes: 3
intervals: 4
timing: {interval: 130s, cutoff: 45s, deadline: 120s}
arrivals: {burst: 30s, straggler_fraction: 0.02, straggler_max: 70s, dropout_fraction: 0.005}
radio: {loss: 0.02, duplicate: 0.01, delay: 60ms, jitter: 100ms}
faults:
  - {interval: 1, at: 10s, for: 100s, action: clock_step, center: [0, 1, 2], offset: 7200h}
expect: {published: 20, on_time_fraction: 1, min_live_included_fraction: 0.995}
