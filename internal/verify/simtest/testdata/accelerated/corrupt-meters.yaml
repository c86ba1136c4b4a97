# One meter in each of two neighborhoods damages every report. With elgamal it is quarantined
# after at most one total. paillier cannot relate a report to a diagnostic, so it is not run.
seed: 9017
scheme: elgamal
neighborhoods: [{count: 1, meters: 500}, {count: 1, meters: 37}, {count: 1, meters: 210}, {count: 1, meters: 12}, {count: 1, meters: 120}]
fog_nodes: 3
intervals: 4
timing: {interval: 13s, cutoff: 4500ms, deadline: 12s}
arrivals: {burst: 3s, straggler_fraction: 0.02, straggler_max: 7s, dropout_fraction: 0.005}
radio: {loss: 0.02, duplicate: 0.01, delay: 6ms, jitter: 10ms}
faults:
  - {interval: 0, at: -100ms, action: corrupt_reports, neighborhoods: [0, 3], count: 1}
expect: {pending: 0, max_withheld: 2}
