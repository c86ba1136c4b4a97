# partial-partition.yaml behind a NAT, where the meters' retries show which replica they reach.
seed: 146
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
intervals: 4
timing: {interval: 120s, cutoff: 45s, deadline: 112500ms}
arrivals: {burst: 22500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 30ms, jitter: 30ms, nat_timeout: 30s}
faults:
  - {interval: 0, at: -1500ms, action: meters_dark, neighborhoods: [1], count: 9}
  - {interval: 0, at: -1500ms, action: partition, fog: [0], from: [fog]}
  - {interval: 0, at: -1500ms, action: partition, fog: [1, 2], from: [meters]}
expect: {published: 8, withheld: 4, min_live_included_fraction: 1, max_leader_changes: 4}
