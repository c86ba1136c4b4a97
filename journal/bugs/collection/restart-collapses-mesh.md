# A mesh that restarted during a collection never recovered

**Found by** a scenario in which 1,800 meters on two border routers restart 37 s after a close, and the leader crashes. None of the three totals was published in 340 s. The case `activation` shows the same in virtual time.

**Cause.** Firmware that cannot tell its address announces it after every start. 900 announcements collapse a border router. A collapsed mesh delivers almost none of them, so no ack ends them, and their retries alone are 6 to 11 per second.
The fog made that permanent: it pauses its requests while echoes go unanswered, and a request is the only other thing that ends an announcement.

The timeline showed the way out. In a collapse nearly every datagram *from* the border router still arrives, because it has only one sender.

**Fix.** While a collector that has queued answers no echo, and still delivers some datagram, the leader sends each of its meters a `pending` ack, once before the deadline and once after it. An ack needs no answer, and ends the announcement and the retries of a meter at its stored address. Released firmware needs no change.

| Variant, 4 to 6 seeds | `activation`: slowest total | Its calm first interval: on time | `multihop-overload`: slowest |
| --- | --- | --- | --- |
| Before | Unpublished | 11 of 12 | 849 s |
| Relays spread their announcements over six round times | 6 of 12 unpublished | 11 of 12 | 819 s |
| Acks from the first lost echo, at twice the rate | 205 s | 2 of 12 | 510 s |
| Acks once the link is down, at the measured rate | 204 to 235 s | 10 of 18 | 497 s |
| At most 16 per second | 195 s | 14 of 18 | |
| **And only after 15 s without even a late answer** | 240 s | 18 of 18 | 520 s |

The first interval suffers from acks that are too early or too fast: they queue at the border router, the echoes behind them time out, and the link stays down. Its measured rate is from key setup, and can be 30 times too high.

`multihop-50` seemed to lose by these acks, with 186 of 200 totals passing instead of 190. Sending them before the deadline only after a meter's retry restored that, but left 3 of 18 totals of `activation` unpublished. On 600 further seeds the first version passed 572, against 570 without it, so the loss was noise.
That experiment showed another bug. A late total took a collapsed collector for one that is cut off, because the other collector answered, and left out 80 live meters. It now waits while that collector still delivers datagrams.

## Restarts at new ports

An ack to the old address does not arrive, so these meters still depend on their own backoff.

- A total was sealed at its last moment while meters were still announcing, and lacked up to 4% of them. Most announcements bring no new report, so the total did not look overloaded. It now becomes late if 8 meters have moved in the last 16 s, and over 0.5% are missing. `TestOverloadedLinkDelaysATotalInsteadOfLeavingOutMeters` omitted over 2% in 5 of 24 seeds before, and in none after.
- Such a late total then waited up to 199 s for one meter that had lost three announcements, on an idle link. From 95 to 150 s a meter now retries every 20 s, and the slowest of 24 seeds takes 156 s. Halving the least backoff throughout made `multihop-reboot` collapse, and omit 0.8% of its meters.
- After a long outage of the meters, the announcements of those that had moved were minutes apart and in step, and 1 or 2 of 20 seeds sealed a late total between two waves. They are now at most three round times apart.

## Relays with short intervals

With an interval of 100 s the idle period is 7 s, and every relay's overdue retry was moved into it: 500 in 7 s, which collapsed the first 25 s of each collection. A neighborhood now sends about one per second, and the others wait for a later period.
The backlog of two intervals then drains within five. Before, it was still there after eight. A spread of six round times also did that, but kept 30 relays waiting for their last ack for many intervals. Announcements keep the short spread, because a total may wait for them: with the long one, totals of `relays-reboot` stayed unpublished.

After an outage, only a request confirms a relay's roster, so the next collection needs an exchange with every meter, and just fills 120 s. Meters that were asked for their backlog shortly before the close now come last, because bundles can carry their reports.
The slowest total of 12 seeds fell from 120.4 to 112.2 s.

**Tests.** `TestOverloadedMeshesRecover`, `TestRelaysWithAnIntervalBelowTheDeadlineDrainTheirBacklog`, `TestOverloadedLinkDelaysATotalInsteadOfLeavingOutMeters` and `TestRelaysMeetTheDeadlineThatFollowsAnOutage` in `internal/verify/simtest`.
