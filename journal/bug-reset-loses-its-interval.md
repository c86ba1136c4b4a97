# A reset lost the total of the interval in which it was applied

**Found by** the model that wrote the reset. It needs a forged epoch that is in force.

**Cause.** The center revokes that epoch at once, but meters heard of it only after they had encrypted their next reading under it.

**Rejected** without being built: a second report for the interval breaks the rule of one report per interval.
Keeping the forged epoch until the reset begins publishes sums over members that the thief has chosen, such as one home and fake meters.

**Fix.** A reset now shows in the [generation](bug-forged-epoch-after-short-absence.md). The leader then sends each meter a route notice. The meter withdraws its confirmation, syncs, and encrypts under the epoch that is in force again.

**What remains.** Behind a NAT no datagram reaches a meter before its next report, so that total is still lost. So is one whose notices are lost, and one that is being collected when the reset is applied.
A meter could avoid the first two only by asking the fog before it encrypts each reading.

**Cost.** One datagram for each meter and reset.

**Tests.** `TestResetKeepsTheTotalOfItsOwnInterval` in `internal/verify/simtest` fails without the fix. `TestResetBehindANATKeepsTheTotalOfItsOwnInterval` is expected to fail.
