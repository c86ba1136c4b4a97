# Subtotals by phase, beside a neighborhood without any, through a storm with a leader crash, wrong
# holders, a corrupt report, meter swaps, a change of scheme and an outage that makes totals late.
seed: 4401
neighborhoods: [{count: 1, meters: 330, subtotals: 3}, {count: 1, meters: 210, subtotals: 2}, {count: 1, meters: 80}]
fog_nodes: 3
intervals: 8
timing: {interval: 120s, cutoff: 45s, deadline: 112500ms}
arrivals: {burst: 22500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 450ms, jitter: 450ms}
faults:
  - {interval: 0, at: 1500ms, action: swap_meters, neighborhoods: [0], count: 2}
  - {interval: 0, at: 3s, action: rotate_epoch, neighborhoods: [1], scheme: paillier}
  - {interval: 1, at: -1500ms, for: 115s, action: meters_dark, fraction: 0.08}
  - {interval: 1, at: 44s, for: 30s, action: kill, fog: [0], disk: empty}
  - {interval: 2, at: -1500ms, for: 120s, action: wrong_holders, count: 2}
  - {interval: 3, at: -1500ms, for: 120s, action: corrupt_reports, neighborhoods: [0], count: 1}
  - {interval: 5, at: -1500ms, for: 200s, action: meters_dark, fraction: 0.2}
expect: {published: 23, reasons: {undecodable: 1}}
