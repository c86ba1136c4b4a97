# Reactive energy with and without subtotals, beside a neighborhood without it, through a storm and an outage, while
# leaders fail. Five times as fast as real time.
seed: 90145
scheme: elgamal
neighborhoods:
  - {count: 1, meters: 210, subtotals: 2, reactive: true}
  - {count: 1, meters: 100, reactive: true}
  - {count: 1, meters: 60}
fog_nodes: 3
intervals: 4
timing: {interval: 26s, cutoff: 9s, deadline: 24s}
arrivals: {burst: 6s}
radio: {loss: 0.02, duplicate: 0.02, delay: 12ms, jitter: 40ms}
faults:
  # Of 21 adjacent meters, one label of 105 has 11, so that total has reactive energy and no subtotals.
  - {interval: 1, at: -600ms, for: 25s, action: meters_dark, neighborhoods: [0], count: 21, contiguous: true}
  - {interval: 1, at: -600ms, for: 25s, action: meters_dark, neighborhoods: [1], fraction: 0.08}
  - {interval: 1, at: 9050ms, for: 10s, action: kill, fog: [0], disk: empty}
  - {interval: 2, at: -600ms, for: 30s, action: meters_dark, fraction: 0.3}
  - {interval: 3, at: 8900ms, for: 8s, action: pause, fog: [1], center: [leader]}
expect: {published: 12}
