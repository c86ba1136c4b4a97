# Totals that still miss on slow links

**Found by** the radio cases and fresh seeds of the deterministic simulation (K1, K8). These bugs are open. `TestKnownFailingRadioCases` is expected to fail. [Holders' polls](nat-polls-after-outage.md) have their own entry.

## Meters that go dark during a collection, and unannounced addresses

**Cause.** On a multi-hop mesh without relays, a meter replaces a dead parent soon only after its own datagram has failed, and it sends one. If the parent dies later, the meter has no route for 44 to 423 s.
A meter with an unnoticed new address is in the same state. Neither can tell that from its report having arrived.

**Tried.** A second send by each meter that has not been asked after the burst and 1 to 1.8 round times. It costs the ordinary storm more than it gains. Totals passing, of 20 seeds:

| Second send | `multihop-dark-after-report` | `multihop-hidden-addresses` | `multihop-150` | `multihop-50` |
| --- | --- | --- | --- | --- |
| None | 5 | 0 | 20 | 19 |
| Retried until its ack, three timings | 5 to 6 | 0 | 2 to 10 | 2 to 6 |
| Once, two timings | 7 to 9 | 0 | 15 | 8 to 11 |

The [deferral](burst-collapses-mesh.md) removed the loss of most first sends, and raised the two cases to 69% and 59%. A first send is still lost if it goes to a failed leader, or in the short collapse when the deferral ends.
A repair without a send takes 44 to 423 s, so only 7% finish within 70 s. An ack for every report [was built and undone](unnoticed-address-change.md).
Holding every seal on a full link until the last moment passed 28 of 40 seeds of the first case instead of 24, and 27 of the second instead of 24. It delays every total with one dark meter, and was not kept.

## Restarts during a collection

Every moved meter announces, because it cannot know that the fog has its report. On the multi-hop mesh, 200 announcements in 33 s are 6 per second, each with an ack, of the 8 that it carries without pacing. They collapse it for part of the 40 s that remain.
On the channel, 1,000 with their acks take 33 s of the 30 s to spare.

Restarted relays [hand their reports over again](../meter/restart-erases-bundles.md), which fixes most of their totals.

## Overload and backlogs

`multihop-overload` cannot be on time: 900 reports at the best 3.4 per second take 265 s. Its late totals have every live meter, and take 463 s in the median. The excess is our own traffic: the burst, which was scheduled for eight times the rate, costs the first 70 s,
and from 350 s on the meters' overdue retries collide with the requests. The burst, the reports and 40 s of shares alone take 375 s, which is 70% of the best goodput.
A least window of two requests lowered the median of 6 seeds from 496 to 456 s, left the worst at 849 s, and omitted a few meters. It was not kept.

`multihop-50` needs 37 s for 150 requests at 4 per second, and 20 s for the shares. It passes 92%. The omitted meters had a route, but their answer was lost, and their retry waited behind those of dark meters.

The totals that follow a four-hour outage [lacked meters](seal-omits-unasked-meters.md) and [were late](relays-repeat-requested-reports.md). Those entries have the fixes, and the calculation for the totals that stay late.
