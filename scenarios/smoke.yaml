# A calm interval; a storm during which a fog node crashes; and an interval in
# which n5 loses too many meters to publish. Takes under a minute.
seed: 11
neighborhoods:
  - {count: 6, meters: 500}
fog_nodes: 4
intervals: 3
timing: {interval: 14s, cutoff: 5s, deadline: 12s}
arrivals: {burst: 3s}
radio: {loss: 0.01, duplicate: 0.01, delay: 20ms, jitter: 60ms}
faults:
  - {action: meters_dark, fraction: 0.08, interval: 1, at: -1s, for: 14s}
  - {action: kill, fog: [1], interval: 1, at: 1500ms, for: 8s}
  - {action: meters_dark, neighborhoods: [5], fraction: 0.2, interval: 2, at: -500ms}
expect: {published: 17, reasons: {dropout: 1}}
