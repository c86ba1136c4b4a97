# A meter that moved back after a new certificate never arrived

**Found by** the model that tested the core. The meter was missing from 12 of 12 totals. The fourth release has the bug too.

**Cause.** Its former neighborhood still listed an old epoch, with an amendment under the revoked certificate. The meter chose what to fetch by that neighborhood's rank, but verified it by the highest rank that it knew.
The refusal restarted the sync before the entry that enrolled it.

**Fix.** The meter skips each entry whose rank it would refuse. If it has no roster of the neighborhood it still fetches the last one, so that an event names the cause.

**Cost.** None measured. The tester's script now shows 0 of 12 missing.

**Test.** `TestMeterReturnsPastAnAmendmentUnderARevokedCertificate` in `meter`, which fails without the fix.
