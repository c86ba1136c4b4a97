# One channel with uneven neighborhoods, at 60 kbit/s and five times as fast as real time.
# Its leader fails in another way in each interval. Every total is due by its deadline.
seed: 90111
scheme: elgamal
neighborhoods: [{count: 1, meters: 700}, {count: 2, meters: 200}, {count: 1, meters: 60}, {count: 1, meters: 5}]
fog_nodes: 3
placement_skew: 100
intervals: 4
timing: {interval: 30s, cutoff: 9s, deadline: 24s}
arrivals: {burst: 2s, straggler_fraction: 0.005, straggler_max: 14s}
radio: {loss: 0.05, duplicate: 0.02, delay: 60ms, jitter: 120ms, bandwidth_kbps: 300, frame_overhead_bytes: 160}
clock_skew: 400ms
faults:
  - {interval: 0, at: -600ms, action: meters_dark, fraction: 0.08, contiguous: true}
  - {interval: 0, at: 3s, for: 20s, action: partition, fog: [0], from: [meters], one_way: true}
  # A paused leader resumes, and shares the mesh with its successor.
  - {interval: 1, at: 2s, for: 3s, action: pause, fog: [0], center: [leader]}
  - {interval: 2, at: 6s, for: 1s, action: kill, fog: [0], disk: empty}
  - {interval: 2, at: 1s, for: 2s, action: meters_reboot, neighborhoods: [1], fraction: 1}
  - {interval: 3, at: 1s, for: 20s, action: radio_degraded, fraction: 0.25}
  - {interval: 3, at: 4s, action: partition, fog: [0], from: [fog, center]}
expect: {published: 20, min_live_included_fraction: 0.995}
