# In every interval three neighborhoods are one meter below the privacy floor and
# three are at it, while one replica fails. Both outcomes are due by the deadline.
seed: 90108
neighborhoods: [{count: 1, meters: 500}, {count: 5, meters: 100}]
fog_nodes: 3
intervals: 6
timing: {interval: 14s, cutoff: 4500ms, deadline: 12s}
arrivals: {burst: 3s}
radio: {loss: 0.02, duplicate: 0.02, delay: 20ms, jitter: 80ms}
faults:
  - {interval: 0, at: -300ms, action: meters_dark, neighborhoods: [0], count: 51}
  - {interval: 0, at: -300ms, action: meters_dark, neighborhoods: [1, 2], count: 11}
  - {interval: 0, at: -300ms, action: meters_dark, neighborhoods: [3, 4, 5], count: 10}
  - {interval: 0, at: 0s, for: 850ms, repeat: 12, every: 1s, action: partition, fog: [0], from: [meters]}
  - {interval: 1, at: 1s, for: 11s, action: partition, fog: [0], from: [meters]}
  - {interval: 2, at: 2s, for: 10s, action: kill, fog: [0], center: [leader], disk: empty}
  - {interval: 3, at: 8s, for: 4s, action: pause, fog: [0]}
  - {interval: 4, at: 8s, for: 4s, action: partition, fog: [1], from: [center]}
  - {interval: 5, at: 11200ms, action: kill, fog: [2]}
expect: {published: 18, withheld: 18}
