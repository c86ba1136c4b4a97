# A cut-off node served its feed to a revoked token (K20)

**Found by** the models that wrote the API's manual. The model that tested clients also saw such a node report a stalled export as caught up.

**Cause.** Outcomes that a node held needed no read barrier.

**Fix.** Every request passes the barrier first. The metric is set after it.

**Cost.** One round of the consensus protocol for each feed request, before its wait. No node serves the feed without a quorum.

**Test.** `TestCutOffNodeNeitherAcceptsNorExpiresAToken` in `internal/center/api`.
