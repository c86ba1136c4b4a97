# As failover-burst.yaml, but two meters of each neighborhood are dark, so totals are
# sealed at the cutoff. Nodes fail in the burst, just before the seal, and just after it.
seed: 90102
neighborhoods: [{count: 42, meters: 25}, {count: 2, meters: 400}, {count: 82, meters: 25}]
fog_nodes: 126
intervals: 1
arrivals: {burst: 30s}
faults:
  - {interval: 0, at: -200ms, action: meters_dark, count: 2}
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
  - {interval: 0, at: 44950ms, fog: [42], action: kill}
  - {interval: 0, at: 44950ms, fog: [45], action: pause}
  - {interval: 0, at: 44950ms, fog: [48], action: partition}
  - {interval: 0, at: 44950ms, fog: [51], action: partition, one_way: true}
  - {interval: 0, at: 44950ms, fog: [54], action: partition, from: [fog]}
  - {interval: 0, at: 44950ms, fog: [57], action: partition, from: [fog], one_way: true}
  - {interval: 0, at: 44950ms, fog: [60], action: partition, from: [center]}
  - {interval: 0, at: 44950ms, fog: [63], action: partition, from: [center], one_way: true}
  - {interval: 0, at: 44950ms, fog: [66], action: partition, from: [meters]}
  - {interval: 0, at: 44950ms, fog: [69], action: partition, from: [meters], one_way: true}
  - {interval: 0, at: 44950ms, fog: [72], action: partition, from: [fog, center]}
  - {interval: 0, at: 44950ms, fog: [75], action: partition, from: [fog, meters]}
  - {interval: 0, at: 44950ms, fog: [78], action: partition, from: [center, meters]}
  - {interval: 0, at: 44950ms, fog: [81], action: partition, peers: {fog: [82]}}
  - {interval: 0, at: 45005ms, fog: [84], action: kill}
  - {interval: 0, at: 45005ms, fog: [87], action: pause}
  - {interval: 0, at: 45005ms, fog: [90], action: partition}
  - {interval: 0, at: 45005ms, fog: [93], action: partition, one_way: true}
  - {interval: 0, at: 45005ms, fog: [96], action: partition, from: [fog]}
  - {interval: 0, at: 45005ms, fog: [99], action: partition, from: [fog], one_way: true}
  - {interval: 0, at: 45005ms, fog: [102], action: partition, from: [center]}
  - {interval: 0, at: 45005ms, fog: [105], action: partition, from: [center], one_way: true}
  - {interval: 0, at: 45005ms, fog: [108], action: partition, from: [meters]}
  - {interval: 0, at: 45005ms, fog: [111], action: partition, from: [meters], one_way: true}
  - {interval: 0, at: 45005ms, fog: [114], action: partition, from: [fog, center]}
  - {interval: 0, at: 45005ms, fog: [117], action: partition, from: [fog, meters]}
  - {interval: 0, at: 45005ms, fog: [120], action: partition, from: [center, meters]}
  - {interval: 0, at: 45005ms, fog: [123], action: partition, peers: {fog: [124]}}
expect: {published: 126, min_included_fraction: 0.9353} # every meter that is not dark
