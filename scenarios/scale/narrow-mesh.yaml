# One fog node's 2,000 meters share 50 kbit/s, in a calm interval and in a storm.
seed: 19
neighborhoods:
  - {count: 4, meters: 500}
fog_nodes: 3
placement_skew: 100 # fog node 0 is the primary of all four
intervals: 2
timing: {interval: 130s, cutoff: 45s, deadline: 120s}
arrivals: {burst: 30s}
radio: {loss: 0.02, delay: 300ms, jitter: 600ms, bandwidth_kbps: 50}
faults:
  - {action: meters_dark, fraction: 0.08, interval: 1, at: -2s}
expect: {published: 8}
