# After 1 restore in 256, no meter synced

**Found by** the model that tested the operator's tools. No meter uploaded its epoch key again, so no roster could be renewed.

**Cause.** Meters see the route version modulo 256, and a restore cannot know which one they hold.

**Fix.** The route version rises once more at the neighborhood's second published total. By then its meters have seen the first value, and one of the two differs from theirs.

**Cost.** Each meter fetches its manifest and route twice after a restore.

**Test.** `TestRouteVersionRisesAgainAfterARestore` in `internal/center/ledger`.
