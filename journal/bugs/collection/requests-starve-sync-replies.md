# Requests to meters without a roster starved the replies that bring it

**Found by** seed 8316462 of `TestSeeds`, one of those of `key-setup-fills-slow-mesh`. In one interval the leader sent 328 report requests and 1 sync reply.

**Cause.** A meter that has a reading but no roster answers `awaits_roster`. It was asked again every 8 to 16 ticks, and each request also ended the backoff of its sync, so it sent two datagrams.
Retries precede the sync replies of a first key setup. With 40 such meters on 50 kbit/s a retry was always due.

**Fix.** A meter that has given that answer is not asked while its sync reply waits for the window. It is still asked after each close and every half interval: a request can confirm its epoch, and a late total waits only for meters that it has heard.

**Effect.** 100 meters on 50 kbit/s, whose link first works after a close, finished their key setup in 35 to 60 minutes before, and within 10 now (4 seeds, sampled every 5 minutes).

**Cost.** Such a meter is asked up to 8 ticks later after its sync. It usually sends unasked before that.

**Test.** `TestRequestsDoNotStarveAFirstKeySetup` in `internal/verify/simtest`. Without the fix, 17 to 35 of its 100 meters are set up within its 15 minutes.
