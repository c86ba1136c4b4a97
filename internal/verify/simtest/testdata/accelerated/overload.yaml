# A calm interval, one with each datagram sent ten times, and one in which a fog
# node gets about 35 MB of junk. Every reading is the largest possible import.
seed: 120
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
intervals: 3
timing: {interval: 8s, cutoff: 3s, deadline: 7500ms}
arrivals: {burst: 1500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 30ms, jitter: 30ms}
readings: {min_wh: 8388608, max_wh: 8388608}
faults:
  - {interval: 1, at: -100ms, for: 7s, action: meters_repeat, fraction: 1, copies: 10}
  - {interval: 2, at: -5500ms, action: flood, fog: [0], rate: 20000}
expect: {published: 9, min_included_fraction: 1}
