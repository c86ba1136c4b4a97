# Without a fault, a lossy 50 kbit/s channel must not cost a total its live meters.
seed: 9047
neighborhoods: [{count: 4, meters: 500}]
fog_nodes: 3
placement_skew: 100
intervals: 2
timing: {interval: 130s, cutoff: 45s, deadline: 120s}
arrivals: {burst: 30s}
radio: {loss: 0.1, delay: 900ms, bandwidth_kbps: 50}
expect: {published: 8, on_time_fraction: 1, min_live_included_fraction: 0.995, max_leader_changes: 0}
