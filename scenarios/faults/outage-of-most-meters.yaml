# The last two of the three outages of long/outage-of-most-meters.yaml: 99%, and then half of the meters.
seed: 32
neighborhoods: [{count: 4, meters: 100}]
fog_nodes: 3
placement_skew: 100
intervals: 2
timing: {interval: 480s, cutoff: 45s, deadline: 120s}
arrivals: {burst: 30s}
radio: {loss: 0.05, duplicate: 0.01, delay: 300ms, jitter: 600ms, bandwidth_kbps: 150, frame_overhead_bytes: 160}
faults:
  - {interval: 0, at: -1005ms, for: 300s, action: meters_dark, fraction: 0.99}
  - {interval: 1, at: -1005ms, for: 300s, action: meters_dark, fraction: 0.5}
expect: {published: 8, published_late: 8, min_included_fraction: 0.995}
