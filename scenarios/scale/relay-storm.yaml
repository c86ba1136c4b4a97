# The radio case relays-150 on real processes: 1,000 relaying meters on one border router. After a calm interval,
# 8% go dark and the leader crashes. Release 20d2da5b needs a cutoff of 70s.
seed: 37
neighborhoods: [{count: 2, meters: 500}]
fog_nodes: 3
placement_skew: 100 # one mesh, with fog node 0 as its primary
intervals: 2
timing: {interval: 300s, cutoff: 45s, deadline: 120s}
arrivals: {burst: 30s}
clock_skew: 1s
radio:
  multihop: {phy_kbps: 150, relays: true, interleaved: true}
faults:
  - {action: meters_dark, fraction: 0.08, interval: 1, at: -3s}
  - {action: kill, fog: [0], interval: 1, at: 20s}
expect: {published: 4, on_time_fraction: 1, min_live_included_fraction: 0.995}
