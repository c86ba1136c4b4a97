# A late total was sealed without live meters that an overloaded link had no room to ask

**Found by** the model that tested receipts, by reading the code. In the simulation, key setup on 50 kbit/s then cost three late totals 17 of 500 meters each.

**Cause.** A late total was sealed one interval after its own last report, although its requests still waited behind other traffic.

**Fix.** It also waits while a request to a meter that is not silent is due or in flight, for up to 16 more intervals.

**Cost.** That delay, which breaks the promise of a seal within one interval. We prefer it to a final total without live meters.
It is the known issue `full-link-delays-late-seal`: `TestLateTotalOnAFullLinkIsSealedOneIntervalAfterItsLastReport` is expected to fail.

**Test.** The case of an overloaded link in `internal/fog/collection/testdata/seal.txt`.

## Can that link meet the promise?

No. In the test a request takes 4 s, so an interval has room for 225, of which the current reports need 100. Ten meters with 600 reports each need 360 requests, which is 2.9 intervals.
Whatever their order, some total gets its last report that late, and an earlier seal omits live meters.
The drain takes 5.5 intervals. The excess is echoes, of which [half were needless](../clocks/queue-delay-disputes-clocks.md). The others check a link whose queue outlasts the timeout, and precede the seals.

**Tried.** Fetching one meter's whole backlog before the next, so that every total keeps getting reports. The test still failed, and the first total was sealed after 69 minutes instead of 10. It was not kept.

The test used to restart its limit whenever the leader took the link for down. The queue causes that in each interval, which hid the bug once the echoes were fewer. It now counts only from the last report.
Those false outages also delay the seal, so it fails without the wait too.
