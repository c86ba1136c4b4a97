# The requests to a dark neighborhood made a healthy total late

**Found by** the [independent check](../../independent-check-growth.md), in one run on real processes. The simulation repeats it on a full link: of 2,000 meters on a channel of 100 kbit/s, the first 1,500 are dark, and the leader dies just before the close.

**Cause.** The new leader must request every report, and does so in the order of the meters. Each request to a dark one holds a part of the window for a timeout. The healthy total took 132 and 139 s.

**Fix.** Once more of a total's meters have timed out since its last report than its floor allows for, its requests follow those of the other current totals. Its next report ends that. The healthy total takes 42 to 69 s in 6 seeds.

A fixed number of timeouts would have been simpler, but a dark street has adjacent slots. Its neighborhood would then wait behind the others' retries, although it can meet its floor.

**Test.** `TestDarkNeighborhoodsDelayNoTotalOfTheirCollector` in `internal/verify/simtest`.
