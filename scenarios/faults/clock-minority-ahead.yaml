# One fog node and the center's leader are a day ahead. No future total may become final.
# long/ has this with intervals of 15 minutes.
seed: 9043
neighborhoods: [{count: 3, meters: 60}]
fog_nodes: 3
intervals: 2
timing: {interval: 300s, cutoff: 45s, deadline: 120s}
arrivals: {burst: 30s}
faults:
  - {interval: 0, at: 60s, for: 150s, action: clock_step, fog: [0], center: [leader], offset: 24h}
expect: {published: 6, on_time_fraction: 1, min_live_included_fraction: 0.995, max_added: 3s}
