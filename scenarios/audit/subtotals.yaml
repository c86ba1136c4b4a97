# Subtotals at each label's floor, below it, and after an outage, while leaders fail. Five times as fast as real time.
seed: 90144
neighborhoods: [{count: 1, meters: 330, subtotals: 3}, {count: 1, meters: 210, subtotals: 2}]
fog_nodes: 3
intervals: 4
timing: {interval: 26s, cutoff: 9s, deadline: 24s}
arrivals: {burst: 6s}
radio: {loss: 0.02, duplicate: 0.02, delay: 12ms, jitter: 40ms}
faults:
  # 33 adjacent meters are 11 of each label's 110. Of 21, one label of 105 has 11, which is one too many.
  - {interval: 1, at: -600ms, for: 25s, action: meters_dark, neighborhoods: [0], count: 33, contiguous: true}
  - {interval: 1, at: -600ms, for: 25s, action: meters_dark, neighborhoods: [1], count: 21, contiguous: true}
  - {interval: 1, at: 9050ms, for: 10s, action: kill, fog: [0], disk: empty}
  - {interval: 2, at: -600ms, for: 30s, action: meters_dark, fraction: 0.3}
  - {interval: 3, at: 8900ms, for: 8s, action: pause, fog: [1], center: [leader]}
expect: {published: 8}
