# The unasked reports collapsed a multi-hop mesh in every interval

**Found by** the model that traced `multihop-dark-after-report` (K8), of whose totals a quarter passed.

**Cause.** 400 meters sent 13 reports per second into a mesh that carries 8 without pacing. Only 65 arrived in the burst, and the fog asked for the rest from 45 to 80 s.
A meter replaces a dead parent soon only after its own datagram has failed there. One whose report was lost in the collapse, and whose parent died later, had no route for 44 to 423 s.

**Fix.** The fog lets only 0.6 of its measured rate send within the burst. The others get a `send_delay` of 5 to 11 ticks after the burst, are asked first, and send only if no request has reached them.
Their retries also come first, because their routes heal later. Nobody is deferred behind a NAT, with relays, or if a round takes over 4/3 of the burst.

Totals passing, of 60 or 100 seeds from 70000. The first five rows lack the [release of overdue requests](dark-meters-block-small-window.md), and all but the first held the seal 20 or 30 s longer, which was later dropped for a gain of 2 to 4 points.

| Deferred meters send at | `multihop-dark-after-report` | `multihop-150` |
| --- | --- | --- |
| 33 to 48 s | 77% | 92% |
| 30 to 53 s | 73% | 88% |
| 38 to 46 s | 87% | 92 to 95% |
| The same, with one more send a round later | 87% | 92 to 97% |
| The same, retried until an ack | 87% | 98%, but 2 of 40 totals of 500 meters failed, one after 153 s |
| 38 to 46 s, with the release | | 92% |
| **35 to 41 s, with the release** | 66% | 100% |

A later send helps the storm during a collection and costs the storm before it, because the repair of a route starts with that send and takes up to 53 s.
A fraction of 0.5 gained nothing, and 0.7 collapsed again. Without the bound on the round time, the stale rate after an overload deferred nearly every meter, and 6 of 24 totals failed.

**A second bug.** A meter with a slow clock that was asked in the first second after the burst had no reading yet. That answer counted as final, and it was asked again only after every dark meter.
An answer is now final from one radio timeout after the burst.

**Two bugs that the fix caused.** On seeds from 90000 the storm before the close passed 96 of 100. Few answers follow the burst in a storm, so the measured rate fell, the recovery seemed to need 22 s, and the seal came 7 s early.
With a deferral, that estimate now takes at least two thirds of the previous interval's rate, and 200 of 200 pass.
With a fifth of the addresses changed unnoticed, totals now met their floor, and 85 of 100 were final without about 7% of the meters. Before, none was published within 300 s.
A deferred meter whose firmware reports no address now retries until its ack, from one round later.

| Totals passing, of 100 seeds from 90000 | Before (24 seeds from 70000) | Now |
| --- | --- | --- |
| `multihop-dark-after-report` | 25% | 69% |
| `multihop-hidden-addresses` | 0% | 59%, with 98.6% of the live meters |
| `multihop-reboot` | 79% | 89% |

[The rest is open](slow-links-open.md).

**Cost.** Firmware of the fourth release takes a deferral for spare capacity, and retries sooner after an outage. A deferred meter whose route heals after 85 s can still be left out: one in 5 of 200 storms.

**Tests.** `TestBurstDoesNotCollapseAMeasuredMesh` in `internal/verify/simtest`: 469 datagrams were dropped, and 1,847 without the fix, for a limit of 1,200.
`TestMetersBeyondTheCapacityOfTheBurstAreDeferred` and `TestMeterWithoutAReadingAtTheEndOfTheBurstIsAskedAgainInAStorm` in `internal/fog/collection`; the second was seen to fail without its fix.
So were `TestFewAnswersAfterADeferralDoNotAdvanceTheLastSeal` and `TestDeferredMetersWithHiddenAddressesRetry`.
