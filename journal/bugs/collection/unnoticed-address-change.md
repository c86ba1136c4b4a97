# A meter with an unnoticed new address was left out of a final total

**Found by** the radio cases of the deterministic simulation (K8). The model that fixed it found that meshes with relays were hit far more often.

**How it showed.** With 8 of 100 addresses changed, about half of the seeds on a channel lacked a meter, and 20 of 20 with relays.

**Cause.** No request reaches such a meter, and it took silence for success. Without relays it sent once, and was left out if that datagram was lost. A head sent nothing until it was asked.

**Fix, with relays.** A head that has not been asked sends its own report, at a time that grows with the round time. The seal waits for that while a head of the previous interval is missing.

**Without relays the bug is open.** This fix was built and undone: where the schedule showed spare capacity, the fog answered each new report with `pending`, and a meter without that reply sent twice more.
With a headroom of 2 instead of 3 for a rate that is only a lower bound, 20 of 20 seeds on the channel were complete, and the whole deterministic simulation passed.
But in three runs of `scenarios/links/channel-rotation.yaml`, totals of the second interval lacked up to 47 of 500 meters or were late. Without those changes they lacked up to 2.
A link that has never been congested counts as having spare capacity, so the replies and retries probably filled it. That is worse than the bug. The three changes were not tried singly, nor was a bound on the collector's meters.

Replies on links that are known to be full did harm too. Totals passing, of 40 seeds from 510000:

| Replies and three attempts | `multihop-150` | `multihop-50` | `multihop-dark-after-report` | `multihop-hidden-addresses` |
| --- | --- | --- | --- | --- |
| Never | 40 | 36 | 24 | 26 |
| If a round fits the burst | 36 | 20 | 16 | 17 |
| Always | 30 | 26 | 16 | 0 |

A fixed time for the heads failed too. `relays-50` has about 70 that hold only their own report, cannot hear each other, and are asked last:

| First send of an unasked head | `relays-50` | `relays-hidden-addresses` |
| --- | --- | --- |
| Never | 48 of 48 | 0 of 32 |
| 3 to 30 s | 0 of 32 | 54 of 64 |
| 30 to 65 s | 19 of 32 | 54 of 64 |
| 50 to 54 s | 39 of 48 | 96 of 96 |
| 75 to 85 s, which is after the seal on a small mesh | 32 of 32 | 62 of 64 |
| **From 0.8 round times, here about 64 to 77 s** | 46 of 48 | 32 of 32 |

**Cost.** `relays-50` passes 96% instead of 100%.
A head that has just gone dark delays the seal of a large mesh, within the deadline. No datagram has changed.

**Tests,** in `internal/verify/simtest`. `TestRelayWithAnUnnoticedNewAddressIsNotLeftOut` was seen to fail without the fix. `TestMeterWithAnUnnoticedNewAddressIsNotLeftOut` is expected to fail.
