# The last seconds of a full cell

## A congested first interval

`scenarios/scale/congested-cell.yaml` passed 94.3% of its totals in 16 seeds of virtual time, for a target of 99%. Ten were late, and one lacked three live meters.

The link carries every report, but only just. A third of all attempts go to the dead leader, so the missing reports halve every 5 s: in one seed 164 at 90 s, 35 at 100 s, and 4 at 105 s.
The last seal is at 103 s, and a total that has got 10 reports in the last 8 s counts as overloaded. So a total with hardly a meter missing was postponed, and published at 128 to 134 s.

The 17 s after the last seal are sized for the shares of all twelve totals, which take 10 to 13 s. A few totals can follow 4 s later. We let one that would be postponed, and lacks under 2% of its meters, wait for that, and then judged it by the same rule (`80c56e41`).

| Seeds | Rule | Totals that pass | Slowest (s) | Live meters left out |
| --- | --- | --- | --- | --- |
| 16, from 100 | Before | 181 of 192 | 134 | 42 of 95,500 |
| The four of them with a late total | Before | 37 of 48 | 134 | 24 |
| | After | 47 of 48 | 116 | 28 |
| 20 fresh ones, from 5000 | After | 240 of 240 | 116 | 57 of 119,400 |

One run on real processes published all 12 totals within 112 s, with 99.97% of the live meters.

**Cost.** A postponed total waits 15 s longer, which brought four more meters in those four seeds, or 0.004% of all 16.
Ending the wait as soon as the total stops receiving left out the same 28. A later seal for all totals was not tried, because the slowest already takes 116 s.

**Reverted.** The rule meets the target, but only by sealing a total without live meters that a later seal would have had, and a short total is final.
So the scenario stays at 94%, and its late totals take up to 134 s.

## A backlog on a nearly full cell

After 26 to 31 minutes without the center, 1,500 meters on 63 kbit/s passed 80 to 84% of their current totals (`nat-cell-backlog -kbps 63`). On 125 kbit/s all pass.

The polls for the backlog were set at a random time within three rounds, whatever the time of the next close. They and their acks took about half of the link in the first 30 s of a collection, in which the leader requests no backlog. Such a poll is now left to the next receipt.

| Seeds | Rule | Totals that pass | Live meters left out, of current and of late totals |
| --- | --- | --- | --- |
| 6, from 700000 | Before | 43 of 54 | 20, 0 |
| | No poll from 20 s before the close | 48 of 54 | 1, 6 |
| 12 fresh ones, from 810000 | Before | 91 of 108 | 2, 4 |
| | **No poll from 3 s before the close** | 93 of 108 | 1, 3 |

**The bound.** The target of 99% stays missed. In the fresh seeds, all 15 late totals are the first after a center that returned in the last 60 s before their close. They take 154 to 400 s. The seven seeds with an earlier return pass every total.

No meter then has a confirmed roster, so each needs two exchanges. With about 430 B for both and 4% loss each way, those take 89 s of the link, and the shares 6 s (computed). That leaves nothing for a lost receipt.
No window can pace these meters, and in one seed the queue dropped over half of what they sent between 15 and 90 s. Sending the manifest like an ack, and asking for it at the send time, are the [earlier attempts](nat-overload.md#other-causes-that-timelines-showed).
Only a report without a confirmation would remove the second exchange, and a [reset](bugs/authority/reset-loses-its-interval.md) forbids that.

`congested-cell-new-limit`, in which every holder also restarts, was not measured again.
