# Fog nodes that had never started were preferred as rendezvous nodes

- **Found by** the model that tested the operator's tools.
- **How it showed:** with three registered substations of a new region, a mesh behind a NAT never found its substitutes.
- **Cause:** the list preferred unused failure domains, among all registered nodes.
- **Fix:** candidates are ranked before their domains count: live nodes, substitutes, silent nodes, those that have never started, and absent home replicas. The worse ranks only fill the list, so that meters of a new fleet still learn that lists exist.
- **Cost:** the list depends on what the answering center node has heard, so two nodes may differ for a moment.
- **Test:** `TestRendezvousNodesAreLiveAndOutsideTheHomeRoute` in `internal/center/ledger`.
