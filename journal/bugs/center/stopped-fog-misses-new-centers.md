# A fog node that missed the replacement of every center node stayed cut off

- **Found by** the model that fixed [the same for running nodes](replaced-centers-strand-fog.md).
- **How it showed:** the node stayed `down` after its start, until its `config.yaml` was updated.
- **Cause:** only the center told a fog node of the center's members.
- **Fix:** the first envelope of each stream between fog nodes, and the first after a change, has the sender's members. The receiver tries them after its own addresses. It need not trust them, because TLS authenticates the center.
  A node sends only a list that the center itself has given it, so the address of one node's proxy never spreads.
- **Not chosen:** a center that dials silent fog nodes would also reach a node without a running peer, but every firewall would have to permit that direction. An export with `--url` has no peer, and uses the address that it was given.
- **Cost:** a new field in the envelope. During a center outage, a node behind a proxy also tries its peers' addresses.
- **Test:** the last step of `TestTotalsAndTheExportSurviveTheReplacementOfEveryCenterNode`, on real processes. Without the fix, fog-2 stays `down`.
  It replaces `TestPoolFindsACenterThatWasReplacedWhileItWasDown`, in which nothing that the node could reach knew the new address.
