# The load of a real fog node: 2,000 meters of its own, or 67 reports/s in the burst.
seed: 11
neighborhoods: [{count: 24, meters: 500}]
fog_nodes: 6
intervals: 1
arrivals: {burst: 30s, dropout_fraction: 0.01}
expect: {pending: 0}
