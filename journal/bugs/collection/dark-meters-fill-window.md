# Requests to dark meters delayed the seal after a failover

**Found by** scenario runs (K14): `uneven-peak-failure` added 12 to 15 s, against 2 to 4 s in an earlier release. In a deterministic copy of its link, 2 of 24 seeds added 14 and 31 s.

**Cause.** A dark meter must miss four requests, and each holds its part of the window for a whole timeout. Timeouts do not enlarge the window, and jitter had made this unlimited link count as congested.
So 170 dark meters were not silent by the cutoff, and the next leader, which inherits only the silent ones, began again.

**Fix.** The test for wide jitter allows for the lowest mean being below the true one. On a link that has never queued, a repeated request costs a third, as a share request does.
The first alone left 16 s in one seed. With both, the 99th percentile of 24 seeds is 3.4 s. The scenario itself, with 200,000 meters, was not run again.

**Cost.** Up to three times as many repeated requests in flight on such a link.

**Test.** `TestFailoverAtTheCutoffOfAStormRepeatsNoRequests` in `internal/verify/simtest`.

**A second bug.** With the faster requests, `TestRadio/lossy` and `wide-jitter` sealed without 3 or 4 live meters, because at 14% loss one live meter in 200 misses four requests.
Once a meter has answered only its fourth request, a link that has never queued now needs six misses. The median total of `lossy` takes about 10 s longer.
