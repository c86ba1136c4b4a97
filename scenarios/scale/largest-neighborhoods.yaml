# Both sides of the dropout limit at 8,000 and at 500 meters, with the largest readings.
seed: 18
neighborhoods:
  - {count: 1, meters: 8000}
  - {count: 1, meters: 500}
fog_nodes: 3
intervals: 2
timing: {interval: 30s, cutoff: 15s, deadline: 28s}
arrivals: {burst: 12s}
readings: {min_wh: 8388608, max_wh: 8388608}
faults:
  - {action: meters_dark, fraction: 0.1, interval: 0, at: -500ms, for: 30s}
  - {action: meters_dark, neighborhoods: [0], count: 801, interval: 1, at: -500ms}
  - {action: meters_dark, neighborhoods: [1], count: 51, interval: 1, at: -500ms}
expect: {published: 2, reasons: {dropout: 2}}
