# A total was sealed without a meter that was seconds from finishing its key setup

**Found by** `TestSeeds`. Of 30,000 seeds from 23000000, 19 failed on multi-hop meshes, and 7 of those omitted a meter. Four were traced to this cause: 23008608, 23010818, 23017903 and 23020850.

**Cause.** An answer without a report counts as a miss, and one that says that the meter awaits its roster makes it unresponsive at once. Only a late total waited for such a meter. A timely one was sealed 16 to 50 s before its last seal time, while the meter was exchanging sync datagrams with the same leader.

**Fix.** A total waits while over 2% of its meters have, since the close and in the last 30 s, sent a sync request or been asked for their share offsets. Syncs that have stopped delay no total, and endless ones delay it only until the last seal time.
The first version waited for a single meter. In `TestDarkMetersRejoinWithoutDelayingATotal` that gave 500 meters after 76 s instead of 496 after 56 s, and that test requires that rejoining meters add at most half a cutoff.

**Result.** None of the four seeds omits a meter. Two of them are now late instead, because the key setup of the whole mesh outlasts the deadline. With the first version, the 30,000 seeds have 17 failures, with 4 omissions.

**The other failures** are all on 50 kbit/s, and most are in interval 1000007. That is the first interval with a deadline in a plan with roster changes, and it closes 12 s, or three minutes at the default timing, after the faults heal.
In the two that were traced, an outage had covered the notice of a new epoch. Forty holders then need their rosters and upload their offsets in one idle period, and their unpaced retries collapse the mesh. That is `key-setup-fills-slow-mesh`.

**Tests.** Four cases in `internal/fog/collection/testdata/seal.txt`.
