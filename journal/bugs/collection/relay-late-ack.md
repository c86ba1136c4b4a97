# A relay that missed a total got its `too_late` over 15 minutes later

**Found by** seeds of `TestSeeds` in which a reading never had an ack (K1).

**Cause.** The fog sends no ack to a meter that a total lacks, so only the meter's own retry brings it. A relay's retries were 10 to 15 minutes apart, so that those of a whole mesh fit the link after an outage of the fog.
One that was still dark for its first retry missed the next close: 24 of 32 that were dark for 10 minutes.

**Fix.** A relay whose reports neither a parent nor the fog has taken knows that it was cut off, which an outage of the fog does only to the heads. It retries after a quarter of the reading's age, and still only in the idle period.

**Cost.** Up to about four more datagrams from each such relay, in that interval only.

**Test.** `TestRelayThatMissesATotalHasItsAckBeforeTheNextClose` in `internal/verify/simtest`, which failed without the fix.
Of the two seeds, 7302659 passed before this change. In 7302177 no request reached a head, which [the fix for unknown addresses](unnoticed-address-change.md) covers.
