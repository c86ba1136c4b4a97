# A blackout of two intervals on a full relayed mesh. Asking each meter for those takes 400 s, and the next totals must
# not wait for that. It takes a minute, so only -run TestScenarioFile/warm -scenario runs it.
seed: 2
neighborhoods: [{count: 8, meters: 500}]
fog_nodes: 3
placement_skew: 100
intervals: 5
timing: {interval: 300s, cutoff: 45s, deadline: 120s}
arrivals: {burst: 2s}
radio:
  multihop: {phy_kbps: 150, relays: true}
faults:
  - {action: meters_lose_supply, fraction: 1, interval: 0, at: -100s, for: 250s}
