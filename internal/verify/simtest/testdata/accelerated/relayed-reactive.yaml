# Reactive energy and subtotals on a relayed mesh, with wrong shares, a corrupt report, a storm and a leader's crash.
seed: 77106
neighborhoods: [{count: 1, meters: 220, subtotals: 2, reactive: true}]
fog_nodes: 3
intervals: 3
radio: {multihop: {phy_kbps: 150, relays: true, interleaved: true}}
faults:
  - {interval: 0, at: -1s, action: wrong_holders, count: 2}
  - {interval: 1, at: 18s, for: 100s, action: meters_dark, fraction: 0.05}
  - {interval: 1, at: 25s, for: 60s, action: kill, fog: [0], disk: empty}
  - {interval: 2, at: -1s, action: corrupt_reports, count: 1}
expect: {published: 2, reasons: {undecodable: 1}} # A corrupt report costs the first total that includes it.
