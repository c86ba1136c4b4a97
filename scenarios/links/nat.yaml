# scale/cellular.yaml with a quarter of its neighborhoods.
seed: 32
neighborhoods: [{count: 4, meters: 500}]
fog_nodes: 4
intervals: 2
timing: {interval: 130s, cutoff: 45s, deadline: 120s}
arrivals: {burst: 30s, dropout_fraction: 0.005}
radio: {loss: 0.02, delay: 60ms, jitter: 200ms, nat_timeout: 30s}
backhaul: {round_trip: 1200ms}
faults:
  - {interval: 1, at: -3s, action: meters_dark, fraction: 0.08}
  - {interval: 1, at: 40s, action: kill, fog: [0]}
expect: {published: 8, on_time_fraction: 1, min_live_included_fraction: 0.995, max_added: 8s}
