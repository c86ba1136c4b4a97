# Every reading has one distinctive value, which random bytes are unlikely to contain.
# The second neighborhood is withheld, because its total would be a reading.
neighborhoods: [{count: 1, meters: 20}, {count: 1, meters: 1}]
fog_nodes: 3
intervals: 2
timing: {interval: 5s, cutoff: 3s, deadline: 9s}
arrivals: {burst: 1s}
readings: {min_wh: -7654321, max_wh: -7654321}
faults:
  # One report of interval 1 arrives after the recovery.
  - {interval: 1, at: -500ms, for: 5s, action: meters_dark, neighborhoods: [0], count: 1}
