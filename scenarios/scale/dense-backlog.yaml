# Each mesh has 167 neighborhoods, and a backlog of 20 intervals after one pause. On 3 cores some totals are late: see
# journal/bugs/collection/backlog-cpu-collapse.md.
seed: 1
neighborhoods: [{count: 500, meters: 5}]
fog_nodes: 3
intervals: 55
timing: {interval: 2s, cutoff: 1s, deadline: 8s}
arrivals: {burst: 300ms}
faults:
  - {action: pause, fog: [0, 1, 2], interval: 5, at: 0s, for: 40s}
expect: {published: 27500}
