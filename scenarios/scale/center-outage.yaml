# One substation of target-fleet.yaml. A storm leaves 8% of the meters dark for good, and the center is then down
# for an hour. Its backlog must drain without making a current total late. The run takes 85 minutes and one core.
seed: 61
neighborhoods:
  - {count: 1, meters: 900, subtotals: 3}
  - {count: 1, meters: 500, subtotals: 3}
  - {count: 1, meters: 350}
  - {count: 1, meters: 250}
fog_nodes: 3
placement_skew: 20
intervals: 17
timing: {interval: 300s}
clock_skew: 1s
radio:
  multihop: {phy_kbps: 150, collectors: 2, relays: true, interleaved: true}
backhaul: {round_trip: 40ms}
faults:
  - {action: meters_dark, fraction: 0.04, interval: 1, at: 8s}
  - {action: meters_dark, fraction: 0.04, interval: 1, at: 24s}
  - {action: kill, center: [0, 1, 2], interval: 1, at: 200s, for: 3600s}
expect: {published: 68, min_live_included_fraction: 0.995}
