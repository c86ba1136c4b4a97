# Outages last for several deadlines on one channel. Exactly 10% of two
# neighborhoods stays dark, and no total may be lost.
seed: 90117
scheme: elgamal
neighborhoods: [{count: 1, meters: 300}, {count: 2, meters: 100}, {count: 1, meters: 5}]
fog_nodes: 3
placement_skew: 100
intervals: 8
timing: {interval: 14s, cutoff: 4500ms, deadline: 12s}
arrivals: {burst: 1s}
radio: {loss: 0.03, delay: 30ms, jitter: 60ms, bandwidth_kbps: 1000, frame_overhead_bytes: 160}
faults:
  - {interval: 0, at: -300ms, action: meters_dark, neighborhoods: [0, 1], fraction: 0.1}
  - {interval: 0, at: 500ms, for: 30s, action: partition, fog: [0, 1, 2], from: [meters]}
  - {interval: 1, at: 5s, for: 2s, action: kill, fog: [0], disk: empty}
  - {interval: 3, at: 2s, for: 28s, action: kill, center: [0, 1, 2]}
  - {interval: 4, at: 500ms, for: 5s, action: kill, fog: [0, 1], disk: old, disk_age: 20s}
  - {interval: 6, at: 300ms, for: 16s, action: kill, fog: [0, 1], disk: empty}
  - {interval: 6, at: 300ms, for: 16s, action: kill, fog: [2]}
expect: {published: 32, min_live_included_fraction: 0.995}
