# A total was sealed without live meters that a full link had yet to ask

**Found by** the radio case `relays-backlog`. In 5 of the 20 seeds from 70000, the outage ended within 30 s of a close, and that interval's first total lacked 6 to 49 of its 500 live meters.

**Cause.** After an outage each meter needs a request of its own, which confirms its epoch. The first neighborhood met its floor, and was sealed at the last moment for the deadline.
Its missing meters had been asked once, before their reading or with a lost answer. Their second request waited behind the first requests of the other neighborhood.
The [rule for an overloaded link](seal-on-overloaded-link.md) held only behind a NAT or after new addresses, and looked only at the total's own arrivals.

**Fix.** The total also becomes late if over 0.5% of its meters wait for a request, while some total of the mesh still receives 2% of its reports in 8 ticks. A meter counts if it was asked only before its reading,
or if its collector still has 8 first requests due. Other retries do not count, because in a storm they go to dark meters.

**Cost.** Such a total is late: by 36 and 37 s in seeds 70016 and 70017, before [the next fix](relays-repeat-requested-reports.md). In `relays-reboot`, 2 of 40 totals lacked meters before and none does now, with 10 late either way.
With 20 seeds each, the results of `multihop-50`, `multihop-150` with 400 and 500 meters, `multihop-reboot`, `relays-50` and `relays-rotation` did not change.

**Test.** `TestTotalWaitsForMetersThatAFullLinkHasYetToAsk` in `internal/verify/simtest`. Without the fix, its total lacks 9 meters.

**What remains.** With both fixes, 2 of those 20 seeds have a total that lacks over 0.5%: 4 meters in seed 70016, and 3 in 70018. They were not traced.
