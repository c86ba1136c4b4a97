# 10 million meters in 20,000 uneven neighborhoods, at 5-minute intervals, with a center on three sites.
# Most border routers have 1,000 relaying meters, and a few up to 4,000. In the second interval a storm strikes
# during the collection, 5% of the fog nodes crash, and the center loses the site of its leader at the cutoff.
# The whole center is then down until the third interval is overdue, so a third of the totals cannot be on time.
seed: 5000
neighborhoods: # Each line adds one neighborhood to each mesh of one size.
  - {count: 25, meters: 3000, subtotals: 3}
  - {count: 100, meters: 2400, subtotals: 3}
  - {count: 250, meters: 1800, subtotals: 3}
  - {count: 3500, meters: 900, subtotals: 3}
  - {count: 1125, meters: 450, subtotals: 3}
  - {count: 25, meters: 2500, subtotals: 3}
  - {count: 100, meters: 1600, subtotals: 3}
  - {count: 250, meters: 1000, subtotals: 3}
  - {count: 3500, meters: 500, subtotals: 3}
  - {count: 1125, meters: 300}
  - {count: 25, meters: 1500, subtotals: 3}
  - {count: 100, meters: 1200, subtotals: 3}
  - {count: 250, meters: 700, subtotals: 3}
  - {count: 3500, meters: 350}
  - {count: 1125, meters: 200}
  - {count: 25, meters: 1000, subtotals: 3}
  - {count: 100, meters: 800, subtotals: 3}
  - {count: 250, meters: 500, subtotals: 3}
  - {count: 3500, meters: 250}
  - {count: 1125, meters: 117}
fog_nodes: 5000
center_nodes: 6
center_sites: {count: 3, round_trip: 40ms}
intervals: 3
timing: {interval: 300s}
clock_skew: 1s
radio:
  multihop: {phy_kbps: 150, collectors: 2, relays: true, interleaved: true}
backhaul: {round_trip: 40ms}
faults:
  - {action: meters_dark, fraction: 0.04, interval: 1, at: 8s}
  - {action: meters_dark, fraction: 0.04, interval: 1, at: 24s}
  - {action: kill, center: [leader_site], interval: 1, at: 44s, for: 90s}
  - {action: kill, center: [0, 1, 2, 3, 4, 5], interval: 1, at: 180s, for: 240s}
  - action: kill
    interval: 1
    at: 15s
    for: 60s
    fog: [12, 152, 163, 184, 187, 191, 318, 350, 406, 530, 532, 587, 683, 699, 743, 768, 998, 1029, 1093, 1109, 1112,
      1167, 1218, 1254, 1367, 1377, 1430, 1452, 1594, 1686, 1785, 1872, 1909, 1959, 2104, 2110, 2267, 2271, 2315,
      2316, 2362, 2391, 2407, 2445, 2460, 2506, 2510, 2558, 2562, 2563, 2570, 2590, 2596, 2758, 2764, 2798, 2811,
      2833, 2916, 2981, 2998, 3283, 3435, 3444, 3581, 3729, 3737, 3753, 3885, 4054, 4064, 4097, 4164, 4255, 4326,
      4328, 4343, 4471, 4473, 4492, 4646, 4720, 4782, 4911]
  - action: kill
    interval: 1
    at: 30s
    for: 60s
    fog: [62, 192, 219, 365, 507, 629, 714, 742, 822, 841, 907, 980, 1018, 1142, 1170, 1278, 1345, 1456, 1466, 1494,
      1521, 1539, 1579, 1586, 1642, 1705, 1810, 1811, 1881, 1948, 2000, 2030, 2052, 2132, 2184, 2193, 2245, 2422,
      2424, 2464, 2608, 2648, 2670, 2718, 2770, 2874, 2876, 2926, 2955, 2997, 3035, 3039, 3064, 3093, 3172, 3180,
      3200, 3243, 3298, 3308, 3511, 3523, 3622, 3683, 3818, 3892, 4003, 4046, 4053, 4192, 4201, 4213, 4360, 4385,
      4388, 4556, 4625, 4747, 4833, 4839, 4900, 4948, 4968]
  - action: kill
    interval: 1
    at: 45s
    for: 60s
    fog: [119, 302, 326, 399, 437, 523, 542, 547, 562, 617, 739, 1035, 1038, 1039, 1136, 1154, 1274, 1373, 1391, 1418,
      1499, 1518, 1602, 1648, 1728, 1856, 1926, 1987, 2035, 2040, 2062, 2108, 2175, 2194, 2249, 2270, 2382, 2528,
      2602, 2652, 2695, 2737, 2742, 2748, 2809, 2847, 2852, 2968, 2979, 3135, 3198, 3217, 3234, 3250, 3318, 3327,
      3366, 3374, 3386, 3399, 3461, 3483, 3502, 3530, 3617, 3822, 3865, 3894, 4045, 4078, 4109, 4136, 4177, 4267,
      4283, 4379, 4436, 4480, 4659, 4770, 4805, 4815, 4981]
expect: {published: 60000, on_time_fraction: 0.666, min_live_included_fraction: 0.995}
