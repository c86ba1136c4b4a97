# All, 99% and half of the meters of one channel are dark for five minutes. Every total is withheld, and then
# published. Fifteen times as fast as real time.
seed: 32
neighborhoods: [{count: 4, meters: 100}]
fog_nodes: 3
placement_skew: 100
intervals: 3
timing: {interval: 32s, cutoff: 3s, deadline: 8s}
arrivals: {burst: 2s}
radio: {loss: 0.05, duplicate: 0.01, delay: 20ms, jitter: 40ms, bandwidth_kbps: 2250, frame_overhead_bytes: 160}
faults:
  - {interval: 0, at: -67ms, for: 20s, action: meters_dark, fraction: 1}
  - {interval: 1, at: -67ms, for: 20s, action: meters_dark, fraction: 0.99}
  - {interval: 2, at: -67ms, for: 20s, action: meters_dark, fraction: 0.5}
expect: {published: 12, published_late: 12, min_included_fraction: 0.995}
