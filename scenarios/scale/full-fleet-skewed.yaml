# 2.4 million meters in uneven neighborhoods, unevenly placed, on a slow and lossy radio. Interval 0 is calm.
# In interval 1, 5% of the fog nodes and the center's leader fail. In interval 2, some meshes lose two or all three replicas.
seed: 14
neighborhoods:
  - {count: 60, meters: 4000}
  - {count: 120, meters: 2000}
  - {count: 480, meters: 1000}
  - {count: 2160, meters: 500}
  - {count: 1440, meters: 250}
fog_nodes: 1200
center_nodes: 4
placement_skew: 0.7
intervals: 3
timing: {interval: 130s, cutoff: 45s, deadline: 120s}
arrivals: {burst: 30s, dropout_fraction: 0.005}
clock_skew: 2s
radio: {loss: 0.02, delay: 200ms, jitter: 800ms}
faults:
  - {action: kill, interval: 1, at: 15s, for: 60s, fog:
      [0, 40, 80, 120, 160, 200, 240, 280, 320, 360, 400, 440, 480, 520, 560, 600, 640, 680, 720, 760, 800,
      840, 880, 920, 960, 1000, 1040, 1080, 1120, 1160]}
  - {action: kill, interval: 1, at: 45s, for: 30s, fog:
      [20, 60, 100, 140, 180, 220, 260, 300, 340, 380, 420, 460, 500, 540, 580, 620, 660, 700, 740, 780, 820,
      860, 900, 940, 980, 1020, 1060, 1100, 1140, 1180]}
  - {action: kill, interval: 1, at: 45s, for: 30s, center: [leader]}
  - {action: kill, interval: 2, at: 10s, for: 70s, fog: [30, 31, 130, 131, 50, 51, 52, 150, 151, 152]}
expect: {pending: 0}
