# A running fog node that was added again after a restore never registered

**Found by** the model that tested the center's fixes. `node list` showed it as `not started`, and the drain of its predecessor timed out.

**Cause.** A read was stale only below the stored incarnation, which is 0 in a new record. A node without an assignment never writes.

**Fix.** An incarnation below the history of the restore is stale too.

**Cost.** None.

**Test.** `TestNodeThatIsAddedAgainAfterARestoreLearnsThatItIsStale` in `internal/center/ledger`.
