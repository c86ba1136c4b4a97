# Five substations of 2,000 meters, each on two multi-hop meshes with relays. Every fog node leads one and follows two.
seed: 33
neighborhoods: [{count: 20, meters: 500}]
fog_nodes: 5
intervals: 2
timing: {interval: 300s, cutoff: 70s, deadline: 120s}
arrivals: {burst: 30s}
clock_skew: 1s
radio: {multihop: {phy_kbps: 150, collectors: 2, relays: true, interleaved: true}}
expect: {published: 40, on_time_fraction: 1, min_live_included_fraction: 0.995}
