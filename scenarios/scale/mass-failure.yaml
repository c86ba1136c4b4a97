# 200,000 meters. In the burst of interval 0, a tenth of the fog nodes fail
# together, two of them adjacent. In that of interval 1, every node restarts.
seed: 15
neighborhoods:
  - {count: 400, meters: 500}
fog_nodes: 100
intervals: 2
timing: {interval: 130s, cutoff: 45s, deadline: 120s}
arrivals: {burst: 30s, dropout_fraction: 0.005}
faults:
  - {action: kill, fog: [3, 14, 15, 26, 38, 47, 59, 71, 82, 94], interval: 0, at: 15s, for: 60s}
  - action: kill
    interval: 1
    at: 15s
    for: 5s
    center: [0, 1, 2]
    fog: [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26,
          27, 28, 29, 30, 31, 32, 33, 34, 35, 36, 37, 38, 39, 40, 41, 42, 43, 44, 45, 46, 47, 48, 49, 50, 51,
          52, 53, 54, 55, 56, 57, 58, 59, 60, 61, 62, 63, 64, 65, 66, 67, 68, 69, 70, 71, 72, 73, 74, 75, 76,
          77, 78, 79, 80, 81, 82, 83, 84, 85, 86, 87, 88, 89, 90, 91, 92, 93, 94, 95, 96, 97, 98, 99]
expect: {published: 800}
