# Alternate parents without a neighbor table

## Problem

[The relay tree](relay-tree.md) needed the stack's whole neighbor table, which only one of the three stacks that we read gives to an application. Any other meter fell back to 150 heads, and a storm total of 111 s instead of 48.
So there were three kinds of relay, and the common one was the slow one. It was also worse than the release: with 500 meters on 50 kbit/s, 86.5% of its totals were on time.

## Design

Wi-SUN FAN requires every node to join `ff02::1` (Silicon Labs' "Wi-SUN Multicast" page; `wsrd` joins it in `app_wsrd/app/wsrd.c`). That reaches one hop, and is [no flood](multicast.md).

| Option | Verdict |
| --- | --- |
| Every relay sends a beacon, and keeps a table | Not built. It is 66 receptions for each meter and period, and the table is empty after a restart. |
| The fog introduces heads to each other | Not built. Two children of the border router are in range in about a third of the cases, and each wrong guess costs 20 attempts. |
| **A meter that needs a parent multicasts a query, and a sample of the matching neighbors answers** | It needs no state, and a dark neighbor costs nothing. Elected heads also advertise themselves, so that 130 members need no query. |

The model gained a broadcast frame, with the CSMA/CA, the dwell interval and the frame errors that it had. No parameter changed. `NeighborTable`, the neighbor file and the model's table are deleted.
With a plain `Topology` a relay still knows only its parent, as in the release.

| p50 / p95 (s), same 16 to 24 seeds | Table | Multicast, first version |
| --- | --- | --- |
| `relays-150` | 48 / 49 | 48 / 61 |
| `relays-area` | 48 / 72 | 49 / 61 |
| `relays-50` | 65 / 102 | 58 / 98 |
| 4,000 meters | 84 / 98 | 84 / 97 |

The cost is that a faulty relay can answer every query, and so attract the orphans in its range. The seal's sample treats it like any relay that drops reports.

## Three ways to lose a live meter

The first version omitted 12 meters in 64 seeds of `relays-waves`, where the table omitted none in 128. With these changes it omitted none in 160.

| Cause | Change |
| --- | --- |
| A head died with a report that no poll had fetched. Its child probed only after 8 to 16 s, which is after the seal's wait. | The children of a head probe every 3 to 6 s until the cutoff. |
| A member with a long backlog timed out, and chose another head, which needed everything again. Its own head answered the query too, which reset the index. | A present or former parent does not answer, and a long handoff has twice the timeout. |
| Each change of head sent a path update to all 16 children, and through their subtrees. The next handoff waited behind them, and timed out. | Only a new ancestor below the head causes an update. |

I first took the alternating paths in the traces for a loop of two members, and wrote a rule against it. Its test passed without the rule, so I removed both.

## 50 kbit/s

| Change, in this order | `relays-50`: p50 / p95 (s) | Its first interval, p50 (s) |
| --- | --- | --- |
| Multicast | 63 / 104 | 69 |
| A head that has answered a request of the old kind no longer blocks the seal until its names arrive, which was never. A false outage keeps the earlier timeouts of the sample. | 63 / 84 to 91 | 66 to 69 |
| A head is asked for one bundle until it has answered. | 61 / 82 to 93 | 55 to 57 |
| Fewer echoes | 60 / 81 | 46 |

Each row has 96 seeds, and a range covers two such batches. Later first notices of polled heads gained nothing.

Of 150 fresh seeds from 80000, one then lacked 3 meters: a new head's first two notices reached no leader, and its third came after 52 s. Such a head now repeats them every 8 to 16 s until the cutoff.
With that, none of those seeds lacks a meter, and another is late (80091, not traced).

## Relays that know only their parent

The release passes 98.4% of 192 seeds of `relays-50` from 1200, and not 100%. The table has 128 to 192 of those seeds, with `-neighbors none -cutoff 70s`. Three points are noise.

| Variant | Passing |
| --- | --- |
| Start | 89.6% |
| Small heads share the window | 73 to 78% |
| Unasked reports spread over 0.4 round times | 91.4% |
| A head's own report is not sent twice, and a new leader finishes the first round first (kept) | 87.0% |
| The same, without the seal's wait for unasked meters | 90.6% |
| The same as the kept one, with more heads remembered | 87.5% |
| No echo while a head may be sending, and none to the last sender before two gateways have failed | 95.6% |
| **The same, and echoes wait two timeouts** | 98.8% |
| With three timeouts | 95.0% |

So the cause was the echoes. Each timeout sent one or two, whose answers come from nodes that a head cannot hear. They destroyed its long frame, and its retries caused the next timeout.
On 192 fresh seeds from 60000, 97.4% pass, with 3 meters omitted. `relays-mixed` passes 150 of 150 from 772000.

## The mixed mesh that collapsed

[The scenario](independent-check-subtotals.md) with 600 meters was blamed on notices. Its timeline showed a window of 300, from the unlimited link of its key setup, and up to 1,000 requests in five seconds.
A mesh with heads now has a window of at most about 4 to 10. With multicast, 2 of 3 seeds passed before that bound, and 4 of 4 with it.
Relays that know only their parent still need a cutoff of 70 s there: with the scenario's 45 s and intervals of 130 s, 3 of 4 seeds are late.

## A restart during the recovery

A member now joins a random head, so after a restart the leader's routes to the holders are wrong, and no total that is frozen polled the other heads. The shares took 125 s.
An overdue response now polls every head, and that seed takes 27 s. The first version queued the head whose request was being sent, and the scheduler never returned in one of 16 seeds with 4,000 meters.

## Where the time goes

One storm without a leader failure at 4,000 meters, and medians at 1,000.

| Phase | 1,000 meters: ends at (s) | 4,000 meters: ends at (s) | What it waits for |
| --- | --- | --- | --- |
| Readings | 30.6 | 30.6 | The meters |
| Last report | 33 | 65 | Stop-and-wait polls: 45 to 58 reports per second in the burst, and up to 79 after it |
| Seal | 45 | 76 to 80 | The cutoff; at 4,000 meters the sample and the last polls, which start only at the floor |
| Shares | 48 | 85 to 88 | One poll of each head down, and one or two up |

At 1,000 meters, 12 of the 13 s above the limit are the cutoff, which we do not shorten. At 4,000, six bundles of 60 ms per second occupy the border router for under 40% of the time.
The limit is that one head answers at a time, and cannot receive while it does. So I took airtime for no limit, but [shorter bundles would gain 40 s](summed-ciphertexts.md).
The next steps are to send the next poll before the last bundle has arrived, and to start the sample before the floor.

## A fifth of the meters cannot relay

The median stays at 92 s with 400 meters. It is computed, and not tried, that 80 s needs a routed datagram from every such meter by 19 s, because a repair takes up to 56 s.
With 1,000 meters that is about 9 datagrams per second beside the polls, and the mesh carries 8.5 alone. With 400 it would fit, for 40% more routed datagrams and a second rule in the seal.
