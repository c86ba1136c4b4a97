# On a backhaul with a 1.5 s round trip, healthy replicas keep their leader, and totals are on time.
seed: 34
neighborhoods: [{count: 3, meters: 60}]
fog_nodes: 3
intervals: 1
timing: {interval: 130s}
radio: {loss: 0.02, delay: 60ms, jitter: 100ms}
backhaul: {round_trip: 1500ms}
faults:
  - {interval: 0, at: -1s, action: meters_dark, count: 2}
expect: {published: 3, on_time_fraction: 1, min_live_included_fraction: 0.995, max_added: 10s, max_leader_changes: 0}
