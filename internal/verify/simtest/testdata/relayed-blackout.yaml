# Every home of a relayed mesh loses supply over one close, and so has no reading of two intervals.
# A mesh that the statements collapse stores too few of them for the hints.
seed: 1
neighborhoods: [{count: 4, meters: 500}]
fog_nodes: 3
placement_skew: 100
intervals: 5
timing: {interval: 300s, cutoff: 45s, deadline: 120s}
arrivals: {burst: 2s}
radio: {multihop: {phy_kbps: 150, relays: true}}
faults:
  - {interval: 0, at: -100s, for: 250s, action: meters_lose_supply, fraction: 1}
expect: {published: 12, withheld: 8, supply_outages: 8, on_time_fraction: 1, min_live_included_fraction: 0.995}
