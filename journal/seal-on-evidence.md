# When a relayed total may be sealed without a missing meter

## Problem

A storm total of 1,000 relaying meters took 109 s. For 44 of them the fog had every live report, and was asking 80 dark meters five times each. Those timeouts proved little, because a request cannot tell a dark meter from a live one
whose route is being repaired. But a total is final, so no case may include fewer live meters than before.

## Design

A meter with [alternate parents](relay-tree.md) delivers its report within seconds if it is alive. So its absence from the heads is better evidence than a timeout. [The rules](../docs/collection.md#on-a-relayed-mesh) add what the tree cannot show:
a head that has just died, a faulty relay, a meter that needs a request before it can encrypt, and a meter outside the tree. They are all evidence for the existing seal policy, which has no new row.

Only a meter's stated capability says that it uses the tree. A follower never saw the capabilities that its leader had stored, so a new leader reads them from the center. Without them it falls back to timeouts.

## Results

Each case has a leader failure, and 200 seeds from 2000. Before is `3b284882` with the cutoff of 70 s that it needed, and after is `609b38aa` with the default of 45 s. The change includes the relay tree, without which the seal gains nothing.
The constants were tuned on seeds from 1000, except the wait for `relays-mixed`.

| Case | Before: pass, p50 / p95 (s), live meters omitted | After |
| --- | --- | --- |
| `relays-150` | 100%, 109 / 113, 0 | 100%, 48 / 55, 0 |
| `relays-area` | 94.8%, 107 / 118, 15 | 100%, 48 / 66, 0 |
| `relays-waves` | 99.0%, 109 / 114, 18 | 100%, 52 / 71, 0 |
| `relays-dark-after-report` | 94.5%, 88 / 116, 152 | 100%, 41 / 53, 0 |
| `relays-50` | 97.0%, 114 / 117, 13 | 98.5%, 67 / 106, 0 |
| `relays-mixed` | 100%, 113 / 115, 1 | 100%, 91 / 108, 0 |

Of the 4,174 plans of `TestSeeds` with relays and no NAT among 30,000 from 23000000, 11 failed before, 4 of them by omitting a meter. At `995c3bce` five are late, all on 50 kbit/s, and none omits a meter.

## What was tried

These rows have 16 to 50 seeds of `relays-150`, on early versions of the tree.

| Variant | p50 / p95 (s) | Verdict |
| --- | --- | --- |
| One request to every missing meter | 63 / 104 | The link carries about five requests to dark meters per second. |
| The same at a half, a quarter and a tenth of the cost in the window | 62 / 81, 66 / 82, 75 / 111 | The retransmissions to dark neighbors delay the polls, so the window was not the limit. |
| A sample of 16, and requests until the seal | 54 / 68 | They delay the last polls and the shares. |
| The same, with requests until 41 s | 54 / 68 | |
| **A sample of 16, and then none** | 52 / 61 | |

| Rule | Why |
| --- | --- |
| A report counts as bypassed only if no head ever delivers it. | Counting every direct answer took reports in transit for faults of the tree. |
| A head's failure dates from its first unanswered poll. | From the verdict after four misses, with other meters' hints reviving the head, one total waited until 106 s. |
| Each head is polled at the reroute end. | A period that grew with the queued requests left heads unpolled for a minute: p95 was 107 s in `relays-waves`, and is 80 s with this rule alone. |
| A silent relayed link sends an echo to the last sender. | With all heads in the dark area, the link counted as down, and one seed had no total after 300 s. |
| A head whose polls stop notifies the next replica. | A head that only the failed leader knew cost 5 meters in 100 seeds of `relays-first-1000`, and now none. |
| Holders announce no address after a restart. | Their 128 announcements collapsed the mesh. With the stored reports of restarted heads, `activation-relays` went from 88% to 100% of 60 seeds. |
| A share request is forwarded again after two direct timeouts. | Without those announcements, a restart during the recovery left half of the holders at unknown ports: `relays-reboot` passed 92% of 50 seeds, then all of them, and 98.5% of 100 fresh ones. |
| A member whose head fails joins any first-hop neighbor. | Sixty single heads kept 50 kbit/s collapsed: 95% of 80 seeds passed, and then 100%. Doing so without a failure made the attacks of `TestFaultyRelaysCostOnlyTime` cost six times the usual traffic, so it is limited to failures, with 98.5%. |

I expected a local storm to need a witness: the number of parents that a meter had tried, passed up to the heads. A uniform storm already gave 5 to 9, and a local one 11 to 15, but no live meter was lost without it. It was removed from the datagrams.

## A fifth of the meters cannot relay

Such a meter starts the repair of its route with its report, up to 30 s after the close. The repair takes up to 46 s, and the border router learns of it up to 10 s later. So a median of 80 s must lose some of them.

| The seal waits until | p50 (s) | Omitted in 200 seeds |
| --- | --- | --- |
| 70 s | 78 | 18 |
| 78 s | 84 | 8 |
| 86 s | 92 | 7 |
| 86 s, with a backoff of at most 2 s at the end | 91 | 7 |
| 74 s, and relays probe their stack's parent | 81 | 6 |
| **86 s, with those probes** | 91 | 0 |

I blamed the seven on the backoff, wrongly. Their traces showed no route for the whole wait. The likely cause is a relay on the path that works around its stack's parent, and so never makes the stack notice that this one has died. One routed datagram per interval from each such relay ended the omissions.
The target of 80 s is missed, because inclusion outranks it.

## Meshes without relays

`multihop-dark-after-report` stays at about 70%. Its timeline shows a collapse from 35 to 55 s in every interval, when the deferred meters send. A child of the border router never needs that send, because its route cannot fail.
So I gave the fog each meter's depth from the simulator, as the IP hop limit could. It then deferred those children for 30 to 50 s, and asked the deep meters first. With 60 seeds:

| | `multihop-dark-after-report` | `multihop-waves` | `multihop-150` | `multihop-50` |
| --- | --- | --- | --- | --- |
| Today | 68% | 92% | 100% | 95% |
| By depth | 97% | 82% | 100% | 92% |
| The same, deferred for 15 to 40 s | 95% | 82% | 100% | 90% |

That meets the target of 95%, but mostly because this fault kills a parent only after its report, and parents now report last. In `multihop-waves` meters die at random times, and twice as many live ones are omitted:
the deep meters now send early, and nothing repairs a route that fails after a lost report. It was not built. The next thing to try is an ack for the deep meters after the burst, and a second send by those without one.

## Costs

- A faulty relay that drops a few reports during a storm is found only by the sample. With 5 such meters among 80 dark ones, 16 requests find one in about two of three intervals. Without a storm every missing meter is asked.
- A reading that is taken after 42 s may miss a total that the cutoff of 70 s would have included.
