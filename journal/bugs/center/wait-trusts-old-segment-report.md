# `status --wait` returned while an erased center node lacked most segments

- **Found by** the model that made the [independent check of history](../../independent-check-history.md).
- **How it showed:** A script erased one center disk after another, with only `status --wait` between them. In 2 of the first 12 rounds it returned after 1.4 s, while the node lacked 9 of 13 or 16 segments. Three such rounds in a row lose history.
- **Cause:** The command read one node's copies of its peers' reports. Those are polled once a second and kept for 15 s, so one could predate the erasure. It also took a segment for lost after one failed fetch, although its only holder might have been down then.
- **Fix:** `status --wait` and `node drain` take each member's report from that member, and wait while a node lacks more segments than another.
- **Test:** `TestOnlyANodeItselfCanSayThatItHasItsSegments` in `internal/operator/admin`.
