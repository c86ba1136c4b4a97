# Nodes and meters fail during key setup.
seed: 115
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
intervals: 2
timing: {interval: 8s, cutoff: 3s, deadline: 7500ms}
arrivals: {burst: 1500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 30ms, jitter: 30ms}
faults:
  - {during_setup: true, at: 100ms, for: 1s, action: kill, fog: [0], center: [leader]}
  - {during_setup: true, at: 200ms, for: 500ms, repeat: 2, every: 1s, action: meters_reboot, fraction: 0.5}
  - {during_setup: true, at: 1500ms, for: 2s, action: partition, fog: [1]}
  - {during_setup: true, at: 4s, for: 500ms, action: kill, fog: [2], disk: empty}
expect: {published: 6, min_included_fraction: 1}
