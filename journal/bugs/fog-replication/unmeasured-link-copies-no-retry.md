# Behind a NAT, a lone leader left out a meter that had never had an ack

**Found by** `faults/partial-partition-nat` with `paillier` on real processes: once in CI, and then in 2 of 24 repeats. In virtual time 2 of 60 seeds failed, and 2 of 120 at `0d7458c5`. None of 373 did with `elgamal`.

**Cause.** Two retries [also go to the preferred replica](nat-lone-leader-omits-syncing-meter.md), but only if the timeout showed a fast link. A meter whose `round_time` is still 0 doubles its timeout, and so took the link for slow.
In the one traced seed, its request to the leader was lost, and the next six went to replicas that could not pass them on.

**Fix.** Those retries are also copied while the link is unmeasured.

**Cost.** Up to two more datagrams for each meter that has had no ack, and whose first two attempts go unanswered.

**Test.** `TestThirdAttemptIsCopiedUnlessTheLinkIsKnownToBeSlow` in `meter/internal/link`.
