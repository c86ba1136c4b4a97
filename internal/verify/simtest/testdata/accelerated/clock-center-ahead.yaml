# Every center clock is 30 days ahead for a while. No total may expire. Ten times as fast as real time.
seed: 9022
neighborhoods:
  - {count: 1, meters: 500}
  - {count: 1, meters: 37}
  - {count: 1, meters: 210}
  - {count: 1, meters: 12}
  - {count: 1, meters: 120}
fog_nodes: 3
intervals: 4
timing: {interval: 13s, cutoff: 4500ms, deadline: 12s}
arrivals: {burst: 3s, straggler_fraction: 0.02, straggler_max: 7s, dropout_fraction: 0.005}
radio: {loss: 0.02, duplicate: 0.01, delay: 6ms, jitter: 10ms}
faults:
  - {interval: 1, at: 1s, for: 10s, action: clock_step, center: [0, 1, 2], offset: 720h}
expect: {published: 20, on_time_fraction: 1, min_live_included_fraction: 0.995}
