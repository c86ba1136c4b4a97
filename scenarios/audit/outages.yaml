# Majorities fail while exactly 10% of each neighborhood is dark, so a single
# report that an outage loses would lose its total. All must be published.
seed: 90105
neighborhoods: [{count: 1, meters: 500}, {count: 3, meters: 100}, {count: 3, meters: 20}, {count: 1, meters: 5}]
fog_nodes: 4
placement_skew: 1.2
intervals: 8
timing: {interval: 14s, cutoff: 4500ms, deadline: 12s}
arrivals: {burst: 3s}
radio: {loss: 0.01, duplicate: 0.02, delay: 20ms, jitter: 80ms}
faults:
  - {interval: 0, at: -300ms, action: meters_dark, fraction: 0.1}
  # The meter link returns just before the deadline.
  - {interval: 0, at: 2s, for: 9s, action: partition, fog: [0, 1, 2, 3], from: [meters]}
  # All nodes resume after the deadline.
  - {interval: 1, at: 1500ms, for: 11s, action: pause, fog: [0, 1, 2, 3], center: [0, 1, 2]}
  # The meter link works for 150 ms of each second.
  - {interval: 2, at: 0s, for: 850ms, repeat: 12, every: 1s, action: partition, fog: [0, 1, 2, 3], from: [meters]}
  # Three short outages of different kinds add up to the whole window.
  - {interval: 3, at: 1s, for: 3300ms, action: partition, fog: [0, 1, 2, 3], from: [meters]}
  - {interval: 3, at: 4300ms, for: 3300ms, action: kill, fog: [0, 1, 2, 3]}
  - {interval: 3, at: 7900ms, for: 3300ms, action: partition, fog: [0, 1, 2, 3]}
  # Only a minority of each group hears meters.
  - {interval: 4, at: 500ms, for: 12s, action: partition, fog: [0, 1, 3], from: [meters]}
  # The center has no quorum, and a fog majority restarts meanwhile.
  - {interval: 5, at: 1s, for: 15s, action: kill, center: [0, 1]}
  - {interval: 5, at: 2s, for: 3s, action: kill, fog: [0, 1]}
  # Reports arrive, and no ack or share request leaves.
  - {interval: 7, at: 1s, for: 12s, action: partition, fog: [0, 1, 2, 3], from: [meters], one_way: true}
expect: {published: 64}
