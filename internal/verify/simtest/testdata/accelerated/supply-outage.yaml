# 15% of the homes of one neighborhood lose supply for most of an interval, and 5% of the other's. Unlike dark meters
# they have no readings of the two intervals that the outage touches. The first neighborhood's totals stay withheld, and
# read as a supply outage once its meters have returned. The fog leader restarts while they state that.
seed: 1
neighborhoods: [{count: 2, meters: 100}]
fog_nodes: 3
intervals: 5
timing: {interval: 17s, cutoff: 4500ms, deadline: 12s}
arrivals: {burst: 3s}
faults:
  - {interval: 0, at: -1s, for: 15s, action: meters_lose_supply, fraction: 0.15, neighborhoods: [0]}
  - {interval: 0, at: -1s, for: 15s, action: meters_lose_supply, fraction: 0.05, neighborhoods: [1]}
  - {interval: 2, at: 13500ms, for: 1s, action: kill, fog: [0]}
expect: {published: 8, withheld: 2, supply_outages: 2}
