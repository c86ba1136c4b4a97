# Leaders fail while wrong holders and corrupt reports are being diagnosed. No total may be wrong or stay pending.
seed: 90118
neighborhoods: [{count: 1, meters: 400}, {count: 5, meters: 80}]
fog_nodes: 3
intervals: 6
timing: {interval: 14s, cutoff: 4500ms, deadline: 12s}
arrivals: {burst: 3s, dropout_fraction: 0.01}
radio: {loss: 0.02, duplicate: 0.05, delay: 20ms, jitter: 80ms}
faults:
  - {interval: 0, at: -300ms, for: 40s, action: corrupt_reports, neighborhoods: [0, 1], count: 2}
  - {interval: 0, at: -300ms, action: wrong_holders, neighborhoods: [1, 2, 3], count: 3}
  - {interval: 0, at: -300ms, action: meters_repeat, fraction: 0.05, copies: 5}
  - {interval: 0, at: 5200ms, for: 4s, action: kill, fog: [0], disk: empty}
  - {interval: 1, at: 4600ms, for: 4s, action: pause, fog: [1], center: [leader]}
  - {interval: 3, at: 2s, for: 8s, action: partition, fog: [0]}
  - {interval: 4, at: -300ms, for: 10s, action: corrupt_reports, neighborhoods: [3], count: 1}
  - {interval: 4, at: 5s, for: 1s, action: kill, fog: [0], disk: old, disk_age: 10s}
expect: {pending: 0}
