# scale/cellular.yaml, five times as fast and with a quarter of its neighborhoods.
seed: 32
neighborhoods: [{count: 4, meters: 500}]
fog_nodes: 4
intervals: 2
timing: {interval: 26s, cutoff: 9s, deadline: 24s}
arrivals: {burst: 6s, dropout_fraction: 0.005}
radio: {loss: 0.02, delay: 12ms, jitter: 40ms, nat_timeout: 6s}
backhaul: {round_trip: 240ms}
faults:
  - {interval: 1, at: -600ms, action: meters_dark, fraction: 0.08}
  - {interval: 1, at: 8s, action: kill, fog: [0]}
expect: {published: 8, on_time_fraction: 1, min_live_included_fraction: 0.995, max_added: 3s}
