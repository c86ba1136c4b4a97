# Meters die after their report has arrived, and all meters reboot in the burst and in the recovery.
seed: 116
neighborhoods: [{count: 3, meters: 80}]
fog_nodes: 3
intervals: 3
timing: {interval: 8s, cutoff: 3s, deadline: 7500ms}
arrivals: {burst: 1500ms}
radio: {loss: 0.01, duplicate: 0.01, delay: 30ms, jitter: 30ms}
faults:
  - {interval: 0, at: -100ms, action: meters_dark, count: 2} # so that sealing waits for the cutoff
  - {interval: 0, at: -100ms, for: 7800ms, action: meters_dark, fraction: 0.2, after_ack: true}
  - {interval: 1, at: 700ms, for: 500ms, action: meters_reboot, fraction: 1}
  - {interval: 2, at: 3080ms, for: 1s, action: meters_reboot, fraction: 1}
expect: {published: 9, min_included_fraction: 0.97}
