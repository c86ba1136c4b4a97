# Meters are behind a NAT, and the backhaul is slow. Five times as fast as real time. One neighborhood is a single
# meter below the privacy floor, and the others are at it.
seed: 90113
neighborhoods: [{count: 1, meters: 500}, {count: 4, meters: 100}, {count: 1, meters: 10}]
fog_nodes: 3
intervals: 5
timing: {interval: 26s, cutoff: 9s, deadline: 24s}
arrivals: {burst: 6s}
radio: {loss: 0.03, duplicate: 0.02, delay: 12ms, jitter: 40ms, nat_timeout: 6s}
backhaul: {round_trip: 120ms}
faults:
  - {interval: 0, at: -600ms, action: meters_dark, neighborhoods: [0, 1, 2, 4, 5], fraction: 0.1}
  - {interval: 0, at: -600ms, action: meters_dark, neighborhoods: [3], count: 11}
  - {interval: 0, at: 8900ms, for: 12s, action: pause, fog: [0], center: [leader]}
  # Every disk loses reports that have a receipt.
  - {interval: 1, at: 7s, for: 1s, action: kill, fog: [0, 1], disk: old, disk_age: 4s}
  - {interval: 1, at: 7s, for: 1s, action: kill, fog: [2], disk: empty}
  # Every binding expires, and the deadline passes.
  - {interval: 2, at: 8s, for: 22s, action: partition, fog: [0, 1, 2], from: [meters]}
  - {interval: 4, at: 15s, action: kill, fog: [0]}
expect: {published: 25, withheld: 5}
