# A fog node cached that a leaving meter had no destination

**Found by** the model that tested rosters. A meter that was added elsewhere in a later file never arrived.

**Cause.** The lookup was kept until the source's config changed, and the addition changes only the destination's.

**Fix.** A lookup, found or not, expires after half an interval. The next manifest request repeats it.

**Cost.** One read at the center per sync of a leaving meter.

**Test.** `TestMeterFindsADestinationThatIsAddedAfterItsRemoval` in `internal/verify/simtest`.
