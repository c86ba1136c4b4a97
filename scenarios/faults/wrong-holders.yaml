# Up to 21 of the 64 holders damage every response, and no total is lost.
seed: 9019
neighborhoods: [{count: 6, meters: 150}]
fog_nodes: 3
intervals: 3
timing: {interval: 130s, cutoff: 45s, deadline: 120s}
arrivals: {burst: 30s, straggler_fraction: 0.02, straggler_max: 70s, dropout_fraction: 0.005}
radio: {loss: 0.02, duplicate: 0.01, delay: 60ms, jitter: 100ms}
faults:
  - {interval: 0, at: -1s, action: wrong_holders, neighborhoods: [0], count: 3}
  - {interval: 0, at: -1s, action: wrong_holders, neighborhoods: [1], count: 4}
  - {interval: 0, at: -1s, action: wrong_holders, neighborhoods: [2], count: 5}
  - {interval: 0, at: -1s, action: wrong_holders, neighborhoods: [3], count: 7}
  - {interval: 0, at: -1s, action: wrong_holders, neighborhoods: [4], count: 10}
  - {interval: 0, at: -1s, action: wrong_holders, neighborhoods: [5], count: 21}
expect: {published: 18, max_added: 15s}
