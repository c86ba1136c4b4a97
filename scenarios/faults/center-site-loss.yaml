# Each of three sites in turn is lost at the cutoff, so one of them has the center's leader.
seed: 146
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
center_nodes: 6
center_sites: {count: 3, round_trip: 80ms}
intervals: 3
timing: {interval: 120s, cutoff: 45s, deadline: 112500ms}
arrivals: {burst: 5s}
faults:
  - {interval: 0, at: -1500ms, action: meters_dark, count: 2} # so that sealing waits for the cutoff
  - {interval: 0, at: 45s, for: 45s, action: partition, center: [0, 3]}
  - {interval: 1, at: 45s, for: 45s, action: partition, center: [1, 4]}
  - {interval: 2, at: 45s, for: 45s, action: partition, center: [2, 5]}
expect: {published: 9, on_time_fraction: 1, min_live_included_fraction: 1, max_added: 5s}
