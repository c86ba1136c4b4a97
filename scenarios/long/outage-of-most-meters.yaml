# All, 99% and half of the meters of one channel are dark for five minutes. Every total is withheld, and then
# published.
seed: 32
neighborhoods: [{count: 4, meters: 100}]
fog_nodes: 3
placement_skew: 100
intervals: 3
timing: {interval: 480s, cutoff: 45s, deadline: 120s}
arrivals: {burst: 30s}
radio: {loss: 0.05, duplicate: 0.01, delay: 300ms, jitter: 600ms, bandwidth_kbps: 150, frame_overhead_bytes: 160}
faults:
  - {interval: 0, at: -1005ms, for: 300s, action: meters_dark, fraction: 1}
  - {interval: 1, at: -1005ms, for: 300s, action: meters_dark, fraction: 0.99}
  - {interval: 2, at: -1005ms, for: 300s, action: meters_dark, fraction: 0.5}
expect: {published: 12, published_late: 12, min_included_fraction: 0.995}
