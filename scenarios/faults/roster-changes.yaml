# Meters are swapped and epochs rotate, to each scheme, while a fog node crashes.
# The changes take effect about five intervals later.
seed: 121
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
intervals: 8
timing: {interval: 75s, cutoff: 45s, deadline: 112500ms}
arrivals: {burst: 22500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 450ms, jitter: 450ms}
faults:
  - {interval: 0, at: 1500ms, action: swap_meters, neighborhoods: [0], count: 2}
  - {interval: 0, at: 3s, action: rotate_epoch, neighborhoods: [1], scheme: elgamal}
  - {interval: 0, at: 4500ms, action: rotate_epoch, neighborhoods: [2], scheme: paillier}
  - {interval: 0, at: 6s, for: 450s, action: meters_dark, count: 2}
  - {interval: 1, at: 67500ms, for: 30s, action: kill, fog: [1], disk: empty}
  - {interval: 5, at: 10500ms, for: 30s, action: kill, fog: [0]}
expect: {published: 24, min_included_fraction: 0.98}
