# Requests to dark meters left a multi-hop mesh idle

**Found by** the model that compared the meters that a total lacked with the times at which their routes healed (`multihop-first`, K8). Most had had a route for 10 to 40 s, and were not asked in that time.

**Cause.** At 150 kbit/s the window is one or two requests, the round trip about 80 ms and the timeout 1 s. Each dark meter held the window for that second, so a storm cut the requests from 12 to 4 per second.
After a leader's own link had failed, every third retry still went through it.

**Fix.** On a link that has queued, a single request gives up half of its cost after seven base round trips, if that also exceeds the target. The first retries skip the replicas that have failed for the whole collector.

Totals passing, of 100 seeds from 80000:

| Release | `multihop-50` | `multihop-150` |
| --- | --- | --- |
| None | 91 | |
| Four fifths after 7 base round trips | 83 | 99 |
| Four fifths after 12 | 90 | 98 |
| **Half after 7** | 93 | 98 |

`multihop-first` now passes 100 of 100 seeds from 90000. It passed 93 from 70000. At 50 kbit/s the last hop's 20 attempts fill most of the timeout, so the link is not idle, and more requests only collide. A release by the answer to any later request, and a third of the cost for each retry, did no better.

**Cost.** A meter that only an abandoned replica reaches gets its first request from it after six timeouts, instead of three.

**Tests.** `TestOverdueRequestsFreeASmallWindowBeforeTheirTimeout` in `internal/fog/congestion`, and `TestRetriesOnAFullLinkTryTheFailedGatewayLast` in `internal/fog/collection`. Both were seen to fail without the fix.
