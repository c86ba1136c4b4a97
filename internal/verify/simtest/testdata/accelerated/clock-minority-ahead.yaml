# One fog node and the center's leader are a day ahead. No future total may become final.
# Fifteen times as fast as real time.
seed: 9043
neighborhoods: [{count: 3, meters: 60}]
fog_nodes: 3
intervals: 2
timing: {interval: 60s, cutoff: 3s, deadline: 8s}
arrivals: {burst: 2s}
faults:
  - {interval: 0, at: 4s, for: 10s, action: clock_step, fog: [0], center: [leader], offset: 96m}
expect: {published: 6, on_time_fraction: 1, min_live_included_fraction: 0.995, max_added: 3s}
