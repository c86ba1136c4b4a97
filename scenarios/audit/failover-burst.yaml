# Every third fog node fails in the burst, each in another way, so each group loses
# its leader, its first follower or its second. Timing is the default, the radio is
# ideal, and every meter reports: no wait for the cutoff hides the failover.
seed: 90101
neighborhoods: [{count: 2, meters: 400}, {count: 82, meters: 30}]
fog_nodes: 84
intervals: 1
arrivals: {burst: 30s}
faults:
  - {interval: 0, at: 15s, fog: [0], action: kill}
  - {interval: 0, at: 15s, fog: [3], action: pause}
  - {interval: 0, at: 15s, fog: [6], action: partition}
  - {interval: 0, at: 15s, fog: [9], action: partition, one_way: true}
  - {interval: 0, at: 15s, fog: [12], action: partition, from: [fog]}
  - {interval: 0, at: 15s, fog: [15], action: partition, from: [fog], one_way: true}
  - {interval: 0, at: 15s, fog: [18], action: partition, from: [center]}
  - {interval: 0, at: 15s, fog: [21], action: partition, from: [center], one_way: true}
  - {interval: 0, at: 15s, fog: [24], action: partition, from: [meters]}
  - {interval: 0, at: 15s, fog: [27], action: partition, from: [meters], one_way: true}
  - {interval: 0, at: 15s, fog: [30], action: partition, from: [fog, center]}
  - {interval: 0, at: 15s, fog: [33], action: partition, from: [fog, meters]}
  - {interval: 0, at: 15s, fog: [36], action: partition, from: [center, meters]}
  - {interval: 0, at: 15s, fog: [39], action: partition, peers: {fog: [40]}}
  - {interval: 0, at: 28500ms, fog: [42], action: kill}
  - {interval: 0, at: 28500ms, fog: [45], action: pause}
  - {interval: 0, at: 28500ms, fog: [48], action: partition}
  - {interval: 0, at: 28500ms, fog: [51], action: partition, one_way: true}
  - {interval: 0, at: 28500ms, fog: [54], action: partition, from: [fog]}
  - {interval: 0, at: 28500ms, fog: [57], action: partition, from: [fog], one_way: true}
  - {interval: 0, at: 28500ms, fog: [60], action: partition, from: [center]}
  - {interval: 0, at: 28500ms, fog: [63], action: partition, from: [center], one_way: true}
  - {interval: 0, at: 28500ms, fog: [66], action: partition, from: [meters]}
  - {interval: 0, at: 28500ms, fog: [69], action: partition, from: [meters], one_way: true}
  - {interval: 0, at: 28500ms, fog: [72], action: partition, from: [fog, center]}
  - {interval: 0, at: 28500ms, fog: [75], action: partition, from: [fog, meters]}
  - {interval: 0, at: 28500ms, fog: [78], action: partition, from: [center, meters]}
  - {interval: 0, at: 28500ms, fog: [81], action: partition, peers: {fog: [82]}}
expect: {published: 84, min_included_fraction: 1}
