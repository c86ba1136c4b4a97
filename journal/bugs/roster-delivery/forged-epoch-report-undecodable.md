# A meter that missed a reset made totals of the genuine epoch undecodable

**Found by** the model that tested recovery procedures. Two returning meters of 12 cost up to 6 totals after the reset's start.

**Cause.** A reset reuses the forged epoch's number, and datagrams name an epoch only by that. A report request confirmed the forged epoch, and the fog stored its offsets for the genuine one.

**Fix.** A request confirms an epoch only under the generation that the meter knows. `offsets` ends with 8 bytes of the epoch's context, which the fog checks.
A new number for the reset would need no such change, but would leave the forged roster in force until the reset's first interval.

**Cost.** A meter that was dark during a roster or route change fetches the manifest before it reports. Fog nodes must be upgraded before meters. Earlier firmware still has the bug.

**Test.** `TestForgedEpochOfAReturningMeterSpoilsNoTotal` in `internal/verify/simtest`, and `TestRequestConfirmsTheEpochOnlyForItsInterval` in `meter`.
