# Joining meters erased their scheduled epoch's key under a new certificate

**Found by** the model that tested the operator's tools. With 8 of 49 meters joining, 15 of 15 totals were withheld.

**Cause.** An amendment signs the earlier epoch again too. A meter that held only the later one took that header for a reset with a lower number, and erased its epoch as forged.

**Fix.** A header that omits the meter, starts earlier and has a higher version than every stored epoch is such an amendment. The meter skips it, and it contradicts nothing if a fog node serves it regardless.

**Cost.** None.

**Test.** `TestAmendmentUnderANewCertificateKeepsTheScheduledEpochOfAJoiningMeter` in `meter`.
