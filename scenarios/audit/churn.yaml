# Random faults overlap periodic failures of the center's leader, while rosters
# change. Intervals are shorter than the deadline, so several are open at once.
seed: 90107
neighborhoods: [{count: 1, meters: 400}, {count: 7, meters: 80}]
fog_nodes: 4
center_nodes: 5
placement_skew: 1.3
intervals: 14
timing: {interval: 7s, cutoff: 4500ms, deadline: 12s}
arrivals: {burst: 3s, straggler_fraction: 0.01, straggler_max: 7s, dropout_fraction: 0.003}
radio: {loss: 0.05, duplicate: 0.1, delay: 20ms, jitter: 120ms}
clock_skew: 200ms
node_clock_skew: 100ms
random_faults: {mean_gap: 1s, max_duration: 4s, actions: [kill, pause, partition, disk_slow, meters_reboot]}
faults:
  - {interval: 0, at: 4400ms, for: 2s, repeat: 9, every: 10530ms, action: partition, center: [leader], from: [center]}
  - {interval: 1, at: 1s, action: swap_meters, neighborhoods: [0, 1], count: 2}
  - {interval: 2, at: 1s, action: rotate_epoch, neighborhoods: [2, 3], scheme: paillier}
  - {interval: 3, at: 1s, action: rotate_epoch, neighborhoods: [4, 5], scheme: elgamal}
  - {interval: 4, at: 0s, for: 30s, action: wrong_holders, neighborhoods: [0, 6], count: 2}
  - {interval: 5, at: 0s, for: 30s, action: meters_repeat, fraction: 0.1, copies: 4}
expect: {pending: 0}
