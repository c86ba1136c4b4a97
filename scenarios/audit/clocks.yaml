# Wall clocks of minorities, majorities and all servers step by hours to decades, in both directions, also during
# failovers and outages. Exactly 10% of each neighborhood is dark.
seed: 90114
neighborhoods: [{count: 1, meters: 400}, {count: 4, meters: 60}, {count: 1, meters: 5}]
fog_nodes: 3
center_nodes: 4
intervals: 8
timing: {interval: 14s, cutoff: 4500ms, deadline: 12s}
arrivals: {burst: 3s}
radio: {loss: 0.02, duplicate: 0.02, delay: 20ms, jitter: 80ms}
faults:
  - {interval: 0, at: -300ms, action: meters_dark, fraction: 0.1}
  - {interval: 0, at: -1s, for: 12s, action: clock_step, fog: [0], center: [leader], offset: -24h}
  - {interval: 1, at: -1s, for: 12s, action: clock_step, fog: [0, 1, 2], center: [0, 1, 2, 3], offset: 400000h}
  # Nodes start with wrong clocks while no meter can be heard.
  - {interval: 2, at: -1s, for: 12s, action: clock_step, fog: [0, 1, 2], center: [0, 1, 2, 3], offset: 720h}
  - {interval: 2, at: -500ms, for: 1s, action: kill, fog: [0, 1, 2], center: [0, 1, 2, 3]}
  - {interval: 2, at: -500ms, for: 7s, action: partition, fog: [0, 1, 2], from: [meters]}
  # The center is split evenly between two times.
  - {interval: 3, at: 1s, for: 10s, action: clock_step, center: [0, 1], offset: 1h}
  - {interval: 3, at: 2s, for: 5s, action: kill, fog: [0], disk: empty}
  # A small step makes the cutoff and the deadline seem to have passed.
  - {interval: 4, at: 500ms, for: 10s, action: clock_step, fog: [0, 1, 2], center: [0, 1, 2, 3], offset: 12s}
  - {interval: 5, at: -1s, for: 5s, action: clock_step, fog: [0, 1, 2], center: [0, 1, 2, 3], offset: -87600h}
  - {interval: 6, at: 0s, for: 400ms, repeat: 12, every: 900ms, action: clock_step, fog: [0, 1], center: [0, 1, 2], offset: 24h}
  - {interval: 7, at: -1s, action: clock_step, fog: [1], center: [0], offset: -3h}
  - {interval: 7, at: 1s, action: kill, fog: [0], center: [1]}
expect: {published: 48}
