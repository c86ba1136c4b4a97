# One channel at 100 kbit/s and five times as fast as real time. One neighborhood is a
# single meter below the privacy floor and two are at it, so one missed meter would make a total late.
seed: 90112
scheme: elgamal
neighborhoods: [{count: 1, meters: 500}, {count: 3, meters: 100}]
fog_nodes: 3
placement_skew: 100
intervals: 4
timing: {interval: 30s, cutoff: 9s, deadline: 24s}
arrivals: {burst: 6s}
radio: {loss: 0.08, duplicate: 0.02, delay: 60ms, jitter: 120ms, bandwidth_kbps: 500, frame_overhead_bytes: 160}
clock_skew: 400ms
faults:
  - {interval: 0, at: -600ms, action: meters_dark, neighborhoods: [0, 1], fraction: 0.1}
  - {interval: 0, at: -600ms, action: meters_dark, neighborhoods: [2], count: 11}
  - {interval: 0, at: 12s, for: 5s, action: kill, fog: [0], disk: old, disk_age: 8s}
  # The mesh has half of its rate until after the deadline.
  - {interval: 1, at: -1s, for: 27s, action: radio_degraded, fraction: 0.5}
  # A power cut that one replica does not survive, and in which another loses its disk.
  - {interval: 3, at: 3s, action: kill, fog: [0]}
  - {interval: 3, at: 3s, for: 1s, action: kill, fog: [1], disk: empty}
  - {interval: 3, at: 3s, for: 1s, action: kill, fog: [2]}
expect: {published: 12, withheld: 4}
