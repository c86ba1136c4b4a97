# A reset lost the total of the interval in which it was applied

**Found by** the model that wrote the reset. It needs a forged epoch that is in force.

**Cause.** The center revokes that epoch at once, but meters heard of it only after they had encrypted their next reading under it.

**Rejected** without being built: a second report for the interval breaks the rule of one report per interval.
Keeping the forged epoch until the reset begins publishes sums over members that the thief has chosen, such as one home and fake meters.

**Fix.** A reset now shows in the [generation](../roster-delivery/forged-epoch-after-short-absence.md). The leader then sends each meter a route notice. The meter withdraws its confirmation, syncs, and encrypts under the epoch that is in force again.

**Second fix.** Behind a NAT no notice arrives, so the meter must ask. Asking after the close would delay every report, so it fetches the manifest just before, while the link is idle.
A poll would be smaller, but the fog cannot authenticate one of a revoked epoch. The check only helps while the meter stores an epoch to fall back on, and so ends 7 days after a rotation.
Without a NAT, the leader repeats its notice until the meter syncs. A reset's generation in an ack, a request or a manifest withdraws the confirmation too.

**Cost.** Behind a NAT, 197 bytes per meter and interval on top of 400, for those 7 days: 0.13 MB per rotation. Without one, a datagram for each meter and reset, and up to 10 for a dark one.

**What remains has no fix.** Once over a tenth of the meters have sent an interval's report under the forged epoch, or have made their last check, a total needs one of the two rejected options.
With a second report, the thief's total without one home and the genuine total differ by that home's reading. So a reset still loses a total if it is applied during that total's collection,
or behind a NAT in the last `2 * round_time + 4 * timeout` before it, about a minute.

**Tests,** in `internal/verify/simtest`. `TestResetKeepsTheTotalOfItsOwnInterval` fails without the first fix, `TestResetBehindANATKeepsTheTotalOfItsOwnInterval` without the check,
and `TestResetWithoutItsFirstNoticeKeepsItsTotal` without the repeats. `TestResetCheckBehindANATTakesOneExchange` measures the cost. `TestResetDuringACollectionKeepsItsTotal` is expected to fail.

This is now a stated limit. `TestResetDuringACollectionLosesOnlyThatTotal` tests its default.
