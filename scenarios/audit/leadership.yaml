# Replicas compete for meshes over a slow backhaul: leaders resume after their replacement, links between replicas
# fail in one direction or for one pair, and faults recur faster than a takeover. A majority always remains.
seed: 90116
neighborhoods: [{count: 1, meters: 500}, {count: 5, meters: 80}]
fog_nodes: 3
center_nodes: 4
intervals: 7
timing: {interval: 14s, cutoff: 4500ms, deadline: 12s}
arrivals: {burst: 3s, straggler_fraction: 0.02, straggler_max: 7s}
radio: {loss: 0.02, duplicate: 0.05, delay: 20ms, jitter: 80ms}
backhaul: {round_trip: 100ms}
faults:
  - {interval: 0, at: -300ms, action: meters_dark, neighborhoods: [0, 1, 2, 4, 5], fraction: 0.08}
  - {interval: 0, at: -300ms, action: meters_dark, neighborhoods: [3], count: 9}
  - {interval: 0, at: 500ms, for: 1300ms, repeat: 6, every: 1800ms, action: pause, fog: [0]}
  - {interval: 1, at: 0s, for: 12s, action: partition, fog: [0], peers: {fog: [1]}}
  - {interval: 2, at: 0s, for: 1200ms, repeat: 7, every: 1600ms, action: partition, fog: [0], from: [fog], one_way: true}
  - {interval: 3, at: 4400ms, for: 1500ms, action: pause, fog: [0]}
  - {interval: 3, at: 6s, for: 1500ms, action: pause, fog: [1]}
  - {interval: 4, at: 0s, for: 1800ms, repeat: 5, every: 2200ms, action: partition, fog: [0], from: [center], one_way: true}
  - {interval: 5, at: 500ms, for: 200ms, repeat: 7, every: 1500ms, action: kill, fog: [0], disk: empty}
  - {interval: 6, at: 2s, action: partition, fog: [0], center: [0], from: [fog, center]}
expect: {published: 35, withheld: 7}
