# One fog node is paused in each phase, and resumes as a leader that has been replaced.
seed: 102
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
intervals: 4
timing: {interval: 120s, cutoff: 45s, deadline: 112500ms}
arrivals: {burst: 22500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 30ms, jitter: 30ms}
faults:
  - {interval: 0, at: -1500ms, action: meters_dark, count: 2} # so that sealing waits for the cutoff
  - {interval: 0, at: 10500ms, for: 34600ms, action: pause, fog: [0]}
  - {interval: 1, at: 45s, for: 82500ms, action: pause, fog: [1]}
  - {interval: 2, at: 45060ms, for: 45s, action: pause, fog: [2]}
  - {interval: 3, at: 45120ms, action: pause, fog: [0]}
expect: {published: 12, on_time_fraction: 1, max_added: 3s}
