# All replicas lose their meters past the deadline. No total may be lost.
seed: 109
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
intervals: 3
timing: {interval: 8s, cutoff: 3s, deadline: 7500ms}
arrivals: {burst: 1500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 30ms, jitter: 30ms}
faults:
  - {interval: 0, at: -100ms, action: meters_dark, count: 2} # so that sealing waits for the cutoff
  - {interval: 0, at: 700ms, for: 9s, action: partition, fog: [0, 1, 2], from: [meters]}
expect: {published: 9}
