# One fog clock is 90 s behind, and must not delay the cutoff. Five times as fast as real time.
seed: 9049
neighborhoods: [{count: 3, meters: 60}]
fog_nodes: 3
intervals: 2
timing: {interval: 26s, cutoff: 9s, deadline: 24s}
arrivals: {burst: 6s}
faults:
  - {interval: 0, at: -200ms, action: meters_dark, count: 2}
  - {interval: 0, at: -200ms, action: clock_step, fog: [0], offset: -18s}
expect: {published: 6, on_time_fraction: 1, min_live_included_fraction: 0.995, max_added: 2s}
