# Ten times the normal rate of datagrams, then junk at 100 times that rate to
# every replica, so that no failover avoids it.
seed: 120
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
readings: {min_wh: 8388608, max_wh: 8388608}
intervals: 2
timing: {interval: 8s, cutoff: 3s, deadline: 7500ms}
arrivals: {burst: 1500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 30ms, jitter: 30ms}
faults:
  - {interval: 0, at: -100ms, for: 7s, action: meters_repeat, fraction: 1, copies: 10}
  - {interval: 1, at: -1s, for: 7s, action: flood, fog: [0, 1, 2], rate: 5000}
expect: {published: 6, min_included_fraction: 1}
