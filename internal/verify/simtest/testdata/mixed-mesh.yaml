# A fifth cannot relay, and the leader has measured the link before it was limited.
seed: 77104
neighborhoods: [{count: 1, meters: 600, subtotals: 2}]
fog_nodes: 3
intervals: 2
timing: {interval: 130s, cutoff: 45s, deadline: 120s}
radio: {multihop: {phy_kbps: 150, relays: true, interleaved: true, non_relay_fraction: 0.2}}
faults:
  - {interval: 0, at: 0s, for: 30s, action: meters_reboot, fraction: 0.15, after_ack: true}
  - {interval: 1, at: -2s, for: 50s, action: meters_dark, fraction: 0.09}
  - {interval: 1, at: 44s, for: 15s, action: pause, fog: [0]}
