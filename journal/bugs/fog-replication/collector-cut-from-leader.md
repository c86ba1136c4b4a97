# A collector that lost its route to the leader was never served through another replica

**Found by** the models that tested histories and the fog. Totals stayed pending or withheld, or were published without the collector's live meters.

**Cause.** A mesh had one gateway, which changed only when every collector was silent.

**Fix.** Each collector has its own gateway index, which advances when that collector is down. Its acks name that replica. Its meters count as cut off only after an echo
through a second replica has gone unanswered.

**Cost.** A dead collector's meters count as silent one echo later. Each close starts from the leader again, so the search repeats in every interval of the fault.

**Test.** `TestMetersThatTheLeaderCannotReachAreAskedThroughAnotherReplica` in `internal/fog/node`.
