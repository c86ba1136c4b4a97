# `node drain` counted a voter without power as connected, and destroyed the quorum

- **Found by** the model that tested the center.
- **How it showed:** center-2 lost its link without a FIN. `node drain center-1` succeeded 30 s later, and totals stopped.
- **Cause:** `RemoveMember` counts a peer while its inbound stream exists, which lasts until the keepalive fails, up to 165 s.
- **Fix:** `DrainCenterNode` probes every member. It refuses unless a majority of the remaining voters answers, and waits until a majority is ready. The node's own `Connected` flag still follows the stream.
- **Cost:** the operator's machine must reach a majority of the remaining voters.
- **Test:** `TestCheckCenterRemoval` in `internal/operator/admin`.
