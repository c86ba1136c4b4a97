# Behind a NAT, the first mesh loses all its replicas for good. The center gives them to other fog nodes, where the
# meters find them. A fourth node fails with them, and gets its replicas back after its return with an empty disk.
seed: 46
neighborhoods: [{count: 8, meters: 80}]
fog_nodes: 8
intervals: 13
timing: {interval: 130s, cutoff: 45s, deadline: 120s}
arrivals: {burst: 30s}
radio: {loss: 0.01, duplicate: 0.01, delay: 30ms, jitter: 30ms, nat_timeout: 30s}
faults:
  - {interval: 0, at: -1500ms, action: meters_dark, count: 2} # so that sealing waits for the cutoff
  - {interval: 1, at: 15s, action: kill, fog: [0, 1, 2]}
  - {interval: 1, at: 15s, for: 800s, action: kill, fog: [5], disk: empty}
expect: {published: 104, min_live_included_fraction: 0.995}
