# Nodes and meters fail during key setup.
seed: 115
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
intervals: 2
timing: {interval: 120s, cutoff: 45s, deadline: 112500ms}
arrivals: {burst: 22500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 450ms, jitter: 450ms}
faults:
  - {during_setup: true, at: 1500ms, for: 1s, action: kill, fog: [0], center: [leader]}
  - {during_setup: true, at: 3s, for: 7500ms, repeat: 2, every: 15s, action: meters_reboot, fraction: 0.5}
  - {during_setup: true, at: 22500ms, for: 30s, action: partition, fog: [1]}
  - {during_setup: true, at: 60s, for: 500ms, action: kill, fog: [2], disk: empty}
expect: {published: 6, min_included_fraction: 1}
