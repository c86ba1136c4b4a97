# Meters cannot sync between a swap and the next close. See journal/bugs/collection/roster-change-collapses-mesh.md.
arrivals: {burst: 400ms}
center_nodes: 1
clock_skew: 200ms
faults:
- action: partition
  at: 30s
  fog: [0, 1, 2]
  for: 114s
  from: [meters]
  interval: 0
- {action: swap_meters, at: 1s, count: 2, interval: 0}
fog_nodes: 3
intervals: 2
neighborhoods:
- {count: 2, meters: 150}
placement_skew: 100
radio:
  multihop: {collectors: 1, interleaved: true, phy_kbps: 150, speedup: 5}
seed: 163
timing: {cutoff: 14s, deadline: 24s, interval: 150s}
expect: {published: 4}
