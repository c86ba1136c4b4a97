# All three replicas lose power, and one never returns. No operator acts. Ten times as fast as real time.
seed: 9009
neighborhoods:
  - {count: 1, meters: 500}
  - {count: 1, meters: 37}
  - {count: 1, meters: 210}
  - {count: 1, meters: 12}
  - {count: 1, meters: 120}
fog_nodes: 3
intervals: 5
timing: {interval: 13s, cutoff: 4500ms, deadline: 12s}
arrivals: {burst: 3s, straggler_fraction: 0.02, straggler_max: 7s, dropout_fraction: 0.005}
radio: {loss: 0.02, duplicate: 0.01, delay: 6ms, jitter: 10ms}
faults:
  - {interval: 1, at: -3s, action: kill, fog: [0]}
  - {interval: 1, at: -3s, for: 500ms, action: kill, fog: [1, 2]}
expect: {published: 25, on_time_fraction: 1, min_live_included_fraction: 0.995}
