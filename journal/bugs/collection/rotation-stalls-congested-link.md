# A rotation stalled a congested link

**Found by** `TestFaults/rate-drop`, in the first full run after the fix of [forged-epoch-report-undecodable](../roster-delivery/forged-epoch-report-undecodable.md). Only 9 to 14 of 20 totals were published in six runs,
and requests took 31 to 36 s of airtime instead of 4.5 s.

**Cause.** That fix let a request confirm an epoch only under the generation that the meter knows. Every rotation changes the generation, so each meter kept its reading until it had a manifest,
and the link was busy with the new epoch's key setup. Bisection led to the commit, and removing the condition restored the run.

**Fix.** The condition applies only to a meter whose roster has been unconfirmed for more than two intervals. Removing it altogether brought the forged epoch back.

**Cost.** A meter that misses a reset and returns within two intervals could still report under the forged epoch, until [a later fix](../roster-delivery/forged-epoch-after-short-absence.md). After a longer outage of a whole mesh during a rotation, all its meters still need a manifest first.

**Test.** `TestRequestUnderANewGenerationConfirmsAfterAShortAbsence` in `meter`, and `TestFaults/rate-drop`. The meter of `TestRequestConfirmsTheEpochOnlyForItsInterval` is now dark for one more interval.
