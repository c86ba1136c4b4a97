# Meters die after their report has arrived, and all meters reboot in the burst and in the recovery.
seed: 116
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
intervals: 3
timing: {interval: 120s, cutoff: 45s, deadline: 112500ms}
arrivals: {burst: 22500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 450ms, jitter: 450ms}
faults:
  - {interval: 0, at: -1500ms, action: meters_dark, count: 2} # so that sealing waits for the cutoff
  - {interval: 0, at: -1500ms, for: 117s, action: meters_dark, fraction: 0.2, after_ack: true}
  - {interval: 1, at: 10500ms, for: 7500ms, action: meters_reboot, fraction: 1}
  - {interval: 2, at: 46200ms, for: 15s, action: meters_reboot, fraction: 1}
expect: {published: 9, min_included_fraction: 0.97}
