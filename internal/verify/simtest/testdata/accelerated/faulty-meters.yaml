# Two holders answer wrongly, which must not block a total. Then a corrupt
# ciphertext withholds one.
# Every reading is the largest possible export.
seed: 119
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
readings: {min_wh: -8388608, max_wh: -8388608}
intervals: 3
timing: {interval: 8s, cutoff: 3s, deadline: 7500ms}
arrivals: {burst: 1500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 30ms, jitter: 30ms}
faults:
  - {interval: 0, at: -100ms, for: 8s, action: wrong_holders, count: 2}
  - {interval: 1, at: -100ms, for: 8s, action: corrupt_reports, neighborhoods: [1], count: 1}
expect: {published: 8, reasons: {undecodable: 1}}
