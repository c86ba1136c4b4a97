# Behind a NAT, three of seven fog nodes fail together, among them every replica of the first mesh. The center gives
# their replicas to the others, where the meters find them. Two of the nodes return, and get their replicas back.
seed: 46
neighborhoods: [{count: 7, meters: 80}]
fog_nodes: 7
intervals: 13
timing: {interval: 130s, cutoff: 45s, deadline: 120s}
arrivals: {burst: 30s}
radio: {loss: 0.01, duplicate: 0.01, delay: 30ms, jitter: 30ms, nat_timeout: 30s}
faults:
  - {interval: 0, at: -1500ms, action: meters_dark, count: 2} # so that sealing waits for the cutoff
  - {interval: 1, at: 15s, action: kill, fog: [0]}
  - {interval: 1, at: 15s, for: 800s, action: kill, fog: [1], disk: empty}
  - {interval: 1, at: 15s, for: 800s, action: kill, fog: [2]}
expect: {published: 91, min_live_included_fraction: 0.995}
