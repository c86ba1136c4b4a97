# Up to 21 of the 64 holders damage every response, and no total is lost.
seed: 9019
neighborhoods: [{count: 6, meters: 150}]
fog_nodes: 3
intervals: 3
timing: {interval: 13s, cutoff: 4500ms, deadline: 12s}
arrivals: {burst: 3s, straggler_fraction: 0.02, straggler_max: 7s, dropout_fraction: 0.005}
radio: {loss: 0.02, duplicate: 0.01, delay: 6ms, jitter: 10ms}
faults:
  - {interval: 0, at: -100ms, action: wrong_holders, neighborhoods: [0], count: 3}
  - {interval: 0, at: -100ms, action: wrong_holders, neighborhoods: [1], count: 4}
  - {interval: 0, at: -100ms, action: wrong_holders, neighborhoods: [2], count: 5}
  - {interval: 0, at: -100ms, action: wrong_holders, neighborhoods: [3], count: 7}
  - {interval: 0, at: -100ms, action: wrong_holders, neighborhoods: [4], count: 10}
  - {interval: 0, at: -100ms, action: wrong_holders, neighborhoods: [5], count: 21}
expect: {published: 18}
