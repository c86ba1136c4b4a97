# A storm leaves 8% of a relayed mesh dark for good, and the center is then down for an hour. The meters hold the
# readings of its last 9 intervals, so the leader must request them while the requests to the dark meters time out.
seed: 1
neighborhoods:
  - {count: 1, meters: 700, subtotals: 3}
  - {count: 1, meters: 300}
fog_nodes: 3
placement_skew: 20
intervals: 17
timing: {interval: 300s}
clock_skew: 1s
radio:
  multihop: {phy_kbps: 150, relays: true, interleaved: true}
backhaul: {round_trip: 40ms}
faults:
  - {action: meters_dark, fraction: 0.08, interval: 1, at: 8s}
  - {action: kill, center: [0, 1, 2], interval: 1, at: 200s, for: 3600s}
expect: {published: 34, min_live_included_fraction: 0.995}
