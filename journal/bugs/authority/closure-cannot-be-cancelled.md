# A closure that superseded a renewal could not be cancelled

**Found by** the model that tested the operator's tools. `roster cancel` failed for ever with `under 90% of the meters have an epoch key`, so the closure took effect. The fourth release has the bug too.

**Cause.** The center listed the keys for the epoch after the last open one. Meters that had installed the renewal had replaced those by keys for the epoch after that, and nobody uploads under a closure.
The key of a meter that had not installed it was refused as `stale-key`, because the renewal listed it.

**Fix.** The center also lists the keys that were uploaded under the superseded rosters, and prefers the newest. The authority takes a key of an epoch that the cancelled closure has kept from beginning.
The cancellation starts before that epoch would have, so the key's 45 days hold whether or not the meter has spent it.

**Cost.** None measured. The tester's script now passes.

**Tests.** `TestNextKeysOutlastAClosureThatSupersedesTheirRoster` in `internal/center/service`, and `TestClosureThatSupersedesARenewalCanBeCancelled` in `internal/authority`. Both fail without the fix.
