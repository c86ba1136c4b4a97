# One fog clock is 90 s behind, and must not delay the cutoff.
seed: 9049
neighborhoods: [{count: 3, meters: 60}]
fog_nodes: 3
intervals: 2
timing: {interval: 130s, cutoff: 45s, deadline: 120s}
arrivals: {burst: 30s}
faults:
  - {interval: 0, at: -1s, action: meters_dark, count: 2}
  - {interval: 0, at: -1s, action: clock_step, fog: [0], offset: -90s}
expect: {published: 6, on_time_fraction: 1, min_live_included_fraction: 0.995, max_added: 2s}
