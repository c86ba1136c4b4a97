# Meters are swapped and epochs rotate, to each scheme, while a fog node crashes.
# The changes take effect about five intervals later.
seed: 121
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
intervals: 8
timing: {interval: 5s, cutoff: 3s, deadline: 7500ms}
arrivals: {burst: 1500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 30ms, jitter: 30ms}
faults:
  - {interval: 0, at: 100ms, action: swap_meters, neighborhoods: [0], count: 2}
  - {interval: 0, at: 200ms, action: rotate_epoch, neighborhoods: [1], scheme: elgamal}
  - {interval: 0, at: 300ms, action: rotate_epoch, neighborhoods: [2], scheme: paillier}
  - {interval: 0, at: 400ms, for: 30s, action: meters_dark, count: 2}
  - {interval: 1, at: 4500ms, for: 2s, action: kill, fog: [1], disk: empty}
  - {interval: 5, at: 700ms, for: 2s, action: kill, fog: [0]}
expect: {published: 24, min_included_fraction: 0.98}
