# Without a fault, a lossy 50 kbit/s channel must not cost a total its live meters. Five times as fast as real time.
seed: 9047
neighborhoods: [{count: 4, meters: 500}]
fog_nodes: 3
placement_skew: 100
intervals: 2
timing: {interval: 26s, cutoff: 9s, deadline: 24s}
arrivals: {burst: 6s}
radio: {loss: 0.1, delay: 180ms, bandwidth_kbps: 250}
expect: {published: 8, on_time_fraction: 1, min_live_included_fraction: 0.995, max_leader_changes: 0}
