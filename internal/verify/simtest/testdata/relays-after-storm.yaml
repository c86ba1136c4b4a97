# A storm leaves 8% of 3,000 relaying meters dark for good. Their children have alternate parents, and by the next
# close the network stack has repaired their routes.
seed: 7
neighborhoods:
  - {count: 2, meters: 1500, subtotals: 3}
fog_nodes: 3
placement_skew: 20
intervals: 4
timing: {interval: 300s}
clock_skew: 1s
radio:
  multihop: {phy_kbps: 150, relays: true, interleaved: true}
backhaul: {round_trip: 40ms}
faults:
  - {action: meters_dark, fraction: 0.04, interval: 1, at: 8s}
  - {action: meters_dark, fraction: 0.04, interval: 1, at: 24s}
expect: {published: 8, on_time_fraction: 1, min_live_included_fraction: 0.995}
