# Every machine loses power in each phase of an interval, and one fog node and one of six center nodes stay down.
# Others return with old or empty disks. Exactly 10% of each neighborhood is dark, and no operator acts.
seed: 90115
neighborhoods: [{count: 1, meters: 500}, {count: 4, meters: 80}, {count: 1, meters: 5}]
fog_nodes: 3
center_nodes: 6
intervals: 7
timing: {interval: 14s, cutoff: 4500ms, deadline: 12s}
arrivals: {burst: 3s}
radio: {loss: 0.02, duplicate: 0.02, delay: 20ms, jitter: 80ms}
faults:
  - {interval: 0, at: -300ms, action: meters_dark, fraction: 0.1}
  - {interval: 0, at: 1500ms, for: 9s, action: kill, fog: [0], center: [0]}
  - {interval: 0, at: 1500ms, for: 500ms, action: kill, fog: [1, 2], center: [1, 2, 3, 4, 5]}
  - {interval: 1, at: 4520ms, for: 7s, action: kill, fog: [1], center: [1]}
  - {interval: 1, at: 4520ms, for: 500ms, action: kill, fog: [0, 2], center: [2, 3], disk: old, disk_age: 3s}
  - {interval: 1, at: 4520ms, for: 500ms, action: kill, center: [0, 4, 5]}
  # Clients have read outcomes that two center disks then lose.
  - {interval: 2, at: 5500ms, for: 7s, action: kill, fog: [2], center: [5]}
  - {interval: 2, at: 5500ms, for: 500ms, action: kill, fog: [0], center: [0, 1], disk: empty}
  - {interval: 2, at: 5500ms, for: 500ms, action: kill, fog: [1], center: [2, 3, 4]}
  # Every fog disk is lost, with all reports, share offsets and addresses.
  - {interval: 3, at: 3500ms, for: 500ms, action: kill, fog: [0, 1, 2], disk: empty}
  - {interval: 6, at: -3s, action: kill, fog: [0], center: [3]}
  - {interval: 6, at: -3s, for: 500ms, action: kill, fog: [1, 2], center: [0, 1, 2, 4, 5]}
expect: {published: 42}
