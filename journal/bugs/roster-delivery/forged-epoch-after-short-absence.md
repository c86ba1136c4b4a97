# A meter that returned soon after a reset reported under the forged epoch

**Found by** the model that fixed [rotation-stalls-congested-link](../collection/rotation-stalls-congested-link.md), as the cost of that fix. Two such meters of 12 cost the reset's first total.

**Cause.** After a short absence, a request confirms an epoch under any generation, because a rotation must not make a whole mesh wait for manifests. A reset advanced the generation by 1, like a rotation.

**Fix.** The center advances the generation by 32 when it revokes an epoch, through the route version, and a meter takes only a rise of up to 15 as ordinary. No datagram changes.
The absence now counts up to the meter's last closed interval, so requests for an old one cannot hide a long absence, in which the generation may have wrapped.

**The same mistake.** A route from a head-end made the meter compute the generation itself. After a reset with the forged roster's version, that was the fog's, so the meter saw no change at all. It now does so only for a rise of up to 15.

**Cost.** A meter that misses 16 changes within two intervals fetches the manifest before it reports.

**Tests.** `TestMeterThatReturnsSoonAfterAResetReportsUnderIt` in `internal/verify/simtest` (1 of its 4 cases fails without the fix), and `TestRequestAfterAResetConfirmsNoEpoch` and
`TestRequestUnderANewGenerationConfirmsNoEpochAfterAShortAbsence` in `meter`, which both fail without it.
