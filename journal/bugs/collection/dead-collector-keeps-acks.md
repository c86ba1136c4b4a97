# A collector that failed with queued acks blocked them, and the primary's return

**Found by** the model that tested the core. Its meters rejoined through another border router, and got no unasked ack for as long as that leader ran.

**Cause.** A meter stayed in its old collector's queue, which never drained, and so kept the leader from being idle.

**Fix.** A meter that moves is queued at its new collector. One that is down through two gateways no longer counts against idleness.

**Cost.** The primary's return drops the acks that wait for such a collector. Its meters then retry.

**Test.** `TestAcksDoNotStayWithAFailedCollector` in `internal/fog/node`.
