# A fog node is cut off from everything, and then from each tier alone.
seed: 103
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
intervals: 4
timing: {interval: 8s, cutoff: 3s, deadline: 7500ms}
arrivals: {burst: 1500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 30ms, jitter: 30ms}
faults:
  - {interval: 0, at: -100ms, action: meters_dark, count: 2} # so that sealing waits for the cutoff
  - {interval: 0, at: 700ms, for: 7s, action: partition, fog: [0]}
  - {interval: 1, at: 700ms, for: 7s, action: partition, fog: [1], from: [fog]}
  - {interval: 2, at: 700ms, for: 7s, action: partition, fog: [2], from: [center]}
  - {interval: 3, at: 700ms, action: partition, fog: [0], from: [meters]}
expect: {published: 12, on_time_fraction: 1, max_added: 3s}
