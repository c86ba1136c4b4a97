# 2.4 million meters in 4,800 uneven neighborhoods, at 5-minute intervals, with a center on three sites.
# Most border routers have 1,000 relaying meters, and a few up to 4,000. In the second interval a storm strikes
# during the collection, 5% of the fog nodes crash, and the center loses the site of its leader at the cutoff.
seed: 1200
neighborhoods: # Each line adds one neighborhood to each mesh of one size.
  - {count: 6, meters: 3000, subtotals: 3}
  - {count: 24, meters: 2400, subtotals: 3}
  - {count: 60, meters: 1800, subtotals: 3}
  - {count: 840, meters: 900, subtotals: 3}
  - {count: 270, meters: 450, subtotals: 3}
  - {count: 6, meters: 2500, subtotals: 3}
  - {count: 24, meters: 1600, subtotals: 3}
  - {count: 60, meters: 1000, subtotals: 3}
  - {count: 840, meters: 500, subtotals: 3}
  - {count: 270, meters: 300}
  - {count: 6, meters: 1500, subtotals: 3}
  - {count: 24, meters: 1200, subtotals: 3}
  - {count: 60, meters: 700, subtotals: 3}
  - {count: 840, meters: 350}
  - {count: 270, meters: 200}
  - {count: 6, meters: 1000, subtotals: 3}
  - {count: 24, meters: 800, subtotals: 3}
  - {count: 60, meters: 500, subtotals: 3}
  - {count: 840, meters: 250}
  - {count: 270, meters: 117}
fog_nodes: 1200
center_nodes: 6
center_sites: {count: 3, round_trip: 40ms}
intervals: 2
timing: {interval: 300s}
clock_skew: 1s
radio:
  multihop: {phy_kbps: 150, collectors: 2, relays: true, interleaved: true}
backhaul: {round_trip: 40ms}
faults:
  - {action: meters_dark, fraction: 0.04, interval: 1, at: 8s}
  - {action: meters_dark, fraction: 0.04, interval: 1, at: 24s}
  - {action: kill, center: [leader_site], interval: 1, at: 44s}
  - action: kill
    interval: 1
    at: 15s
    for: 60s
    fog: [25, 71, 87, 158, 282, 354, 393, 410, 498, 547, 580, 621, 629, 812, 850, 922, 1117, 1163, 1188, 1193]
  - action: kill
    interval: 1
    at: 30s
    for: 60s
    fog: [2, 16, 75, 115, 125, 295, 392, 403, 413, 427, 445, 504, 627, 654, 858, 929, 983, 984, 995, 1142]
  - action: kill
    interval: 1
    at: 45s
    for: 60s
    fog: [201, 247, 259, 477, 497, 519, 527, 662, 671, 682, 683, 771, 775, 776, 782, 894, 927, 969, 1061, 1198]
expect: {published: 9600, on_time_fraction: 0.999, min_live_included_fraction: 0.995}
