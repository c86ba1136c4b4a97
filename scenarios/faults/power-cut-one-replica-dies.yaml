# All three replicas lose power, and one never returns. No operator acts.
seed: 9009
neighborhoods:
  - {count: 1, meters: 500}
  - {count: 1, meters: 37}
  - {count: 1, meters: 210}
  - {count: 1, meters: 12}
  - {count: 1, meters: 120}
fog_nodes: 3
intervals: 5
timing: {interval: 130s, cutoff: 45s, deadline: 120s}
arrivals: {burst: 30s, straggler_fraction: 0.02, straggler_max: 70s, dropout_fraction: 0.005}
radio: {loss: 0.02, duplicate: 0.01, delay: 60ms, jitter: 100ms}
faults:
  - {interval: 1, at: -30s, action: kill, fog: [0]}
  - {interval: 1, at: -30s, for: 5s, action: kill, fog: [1, 2]}
expect: {published: 25, on_time_fraction: 1, min_live_included_fraction: 0.995}
