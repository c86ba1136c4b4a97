# Meters that cannot relay: the bounds of two targets

Both targets are missed, and no change was kept. Each attempt either left out more live meters, or moved the loss to another fault.

## A fifth of the meters cannot relay

The target is a median of 80 s. `relays-mixed` takes 91 s with 400 meters, and `relays-mixed-1000` about 100 s.

| Ends at (s) | 400 meters | 1,000 meters | What it waits for |
| --- | --- | --- | --- |
| The relayed reports | 35 | 55 | At 1,000, the mesh collapses from 10 to 35 s. It gets 7 single reports and 7 probes of relays per second, and carries 8.5 datagrams. |
| The last report, median | 60 to 70 | 76 | The stack's repair of an orphan's route, which starts with its report |
| The wait for that repair | 86 | 86 | 30 s of readings, 46 s of repair, and 10 s until the border router knows the route |
| The seal | 89 | About 95 | The last requests to the dark meters. At 1,000, also the gap after the last delayed report. |
| The shares | 91 | 98 | |

No request can tell a dark meter from an orphan, and only the meter's own routed datagram starts a repair. So the only evidence that can come sooner is a datagram before the reading.
[A patch](../experiments/routeprobes) sends such a *probe*, and shortens the wait to 56 s after the last. A meter whose probe has arrived still gets the whole wait, because its parent may have failed since.

`relays-mixed-waves` is a new case, whose meters go dark over the first 40 s. The columns for 400 meters have 100 seeds from 3000, and the last 20 from 1000.

| Probes end at | `relays-mixed`: p50 / p95 (s), omitted | Its calm first interval (s) | `relays-mixed-waves`: passing, omitted | `relays-mixed-1000`: p50 (s), omitted |
| --- | --- | --- | --- | --- |
| **None** | 91 / 107, 0 | 36 | 100%, 8 | 98, 0 |
| 18 s | 79 / 87, 0 | 44 | 92%, 34 | 103, 1 |
| 12 s, also those of relays | 73 / 80, 0 | 44 | 83%, 75 | 104, 1 |

So probes meet the target in the one storm that ends before the close, and lose four to nine times as many live meters in one that does not. Of the last row's 50 totals with an omission, 18 had waited as long as today.
The likely cause is that the added load loses more reports, and a meter whose parent then fails never sends again. At 1,000 meters the probes only prolong the collapse.

Without the relays' own probes, the calm interval of 1,000 meters takes 68 s instead of 88. But the storm still takes 100 s, and omits 11 meters in 20 seeds.

**The bound** is 86 s plus the shares, for as long as the fog cannot see a route. Two inputs would lift it, and the radio model has neither: the border router's table of parents, which shows whether a missing meter has a dark ancestor,
and a probe that ends at the first hop, which would start a repair without loading the border router.

## No relays, and meters that go dark once they have reported

The target is that 95% of the totals of `multihop-dark-after-report` pass. Of 400 seeds from 1000 and 5000, 90% do.

I listed every datagram of each omitted meter in 100 seeds. Of 117 such meters, 42 were dark, and their report had reached a fog node, but not the next leader.
The other 75 were alive. Most had sent once, to the failed leader or into a collapse, and their parent died before the request. They then have no reason to send again, so no repair starts.

**The published figure is too good.** The collapse of a link's first interval often moves the gateway to a follower, and the acks then name that one. In many seeds the next interval's reports therefore survive the leader's failure.
With `-intervals 3` the meters send to the leader, as they would in service, and 78% of the storm totals pass. Of those 27 failures, 23 have a leader that fails within the burst, and the other four one that is cut off from its peers.

| Variant | 200 seeds from 1000 | 200 from 5000 | `-intervals 3`, 120 from 7000 | The same, but a follower fails |
| --- | --- | --- | --- | --- |
| **Today** | 90.5% | 89.5% | 77.5% | 97.5% |
| A new leader first asks the meters that have already sent | 87.5%, and 7% late | | | |
| Its requests within the burst are paced | 93.5% | 91.5% | 75% | |
| It makes none | 92% | | | |
| Paced, and deferred meters are asked at most every 12 s | | 91.5% | | |
| Paced, and the first attempts are divided among the replicas | 87% | | 84% | 87% |

Without any node failure, 99% pass. Pacing looked like a gain, because a successor's 25 requests at once do collapse the burst, but over all three columns it is within the noise.
Dividing the first attempts only moves the loss to the failures of followers, which this case does not have, and is worse over all three nodes.

**The bound** is that a meter cannot learn that its report is lost before its parent dies. An ack for each of the 240 unasked reports would tell it, and takes 20 s more of the link in every interval (computed from 12 acks per second).
Asking the deep meters first [passes 97%](seal-on-evidence.md#meshes-without-relays), but only because of the order of this fault. A leader that has lost only its peers could finish the total itself, which would remove a third of the failures. That changes the rule of leadership, and was not tried.

## The two meters that `multihop-150` omits

In seed 80020 the leader pauses at 7 s, and the deferred meters collapse the mesh from 45 to 55 s. A round of requests to the 38 missing meters then takes 23 s, so two live orphans got only two requests before the last seal time.

The release does not do better. It includes 99.99% of the live meters on the 100 seeds from 80000, and on 200 from 5000, which by its rounding is 2 to 5 and 4 to 11 omitted meters. Today's code omits 2 and 0.
But all of the release's 300 totals are on time, and 3 of today's are late, after 137 to 187 s.
