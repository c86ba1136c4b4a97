# 15% of the homes of one neighborhood lose supply just before a close, and 5% of the other's. Unlike dark meters they
# have no reading of that interval. The first neighborhood's total stays withheld, and reads as a supply outage once its
# meters have taken their next reading. Their fog leader restarts while they state that.
seed: 1
neighborhoods: [{count: 2, meters: 100}]
fog_nodes: 3
intervals: 3
timing: {interval: 160s, cutoff: 45s, deadline: 120s}
arrivals: {burst: 30s}
faults:
  - {interval: 0, at: -15s, for: 10s, action: meters_lose_supply, fraction: 0.15, neighborhoods: [0]}
  - {interval: 0, at: -15s, for: 10s, action: meters_lose_supply, fraction: 0.05, neighborhoods: [1]}
  - {interval: 1, at: 125s, for: 5s, action: kill, fog: [0]}
expect: {published: 5, withheld: 1, supply_outages: 1}
