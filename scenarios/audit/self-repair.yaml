# Every replica of the first mesh fails in a burst, and the center's leader while it waits. The center moves the
# replicas. The nodes return with every kind of disk, and a substitute fails before its replicas have moved back.
seed: 4603
neighborhoods: [{count: 7, meters: 80}]
fog_nodes: 7
intervals: 18
timing: {interval: 14s, cutoff: 4500ms, deadline: 12s}
arrivals: {burst: 3s}
radio: {loss: 0.01, duplicate: 0.01, delay: 20ms, jitter: 40ms, nat_timeout: 3s}
faults:
  - {interval: 0, at: -300ms, action: meters_dark, count: 2}
  - {interval: 2, at: 1500ms, for: 110s, action: kill, fog: [0]}
  - {interval: 2, at: 1500ms, for: 110s, action: kill, fog: [1], disk: empty}
  - {interval: 2, at: 1500ms, for: 110s, action: kill, fog: [2], disk: old, disk_age: 14s}
  - {interval: 4, at: 1500ms, for: 5s, action: kill, center: [leader]}
  - {interval: 12, at: 1500ms, action: kill, fog: [4]}
expect: {published: 126, min_live_included_fraction: 0.995}
