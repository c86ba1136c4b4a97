# scale/collectors.yaml, five times as fast and with two border routers for 600 meters.
seed: 37
neighborhoods: [{count: 2, meters: 300}]
fog_nodes: 3
placement_skew: 100 # one mesh, with fog node 0 as its primary
intervals: 2
timing: {interval: 40s, cutoff: 14s, deadline: 24s}
arrivals: {burst: 6s}
clock_skew: 200ms
radio:
  multihop: {phy_kbps: 150, collectors: 2, interleaved: true, speedup: 5}
faults:
  - {action: meters_dark, fraction: 0.08, interval: 1, at: -600ms}
  - {action: kill, fog: [0], interval: 1, at: 4s}
expect: {published: 4, on_time_fraction: 1, min_live_included_fraction: 0.995}
