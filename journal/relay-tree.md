# Collection through the relay tree

## Problem

With [bundled reports](relays.md), a storm total of 1,000 meters took 109 s. The last live report waited for the stack's route repair until 59 s, every child of the border router was a head,
and each share request and ack was a multi-hop exchange of its own. The last ack followed the outcome by two minutes. Only reports of exactly 57 B were relayed.

## Design

| Part | Rule |
| --- | --- |
| Alternate parents | After one handoff timeout a meter queries its neighbors, and adopts the first whose ack states a path to a head. The path has each ancestor's ID, which excludes loops and limits the hops. |
| Few heads | One child of the border router in eight is a head, for 16 of every 128 intervals. The others join one. The leader polls the heads, so they send no notices. |
| Shares and acks | They return along the path of the meter's report. Each relay remembers which child gave it each entry. The head's answer confirms a bundle, which paces the next. |
| Packed bundles | An entry is any datagram of up to 350 B. A bundle has 720 B, which is 14 reports of 57 B. |

The seal that uses this tree is in [seal-on-evidence.md](seal-on-evidence.md). [docs/collection.md](../docs/collection.md#heads) has the rules, and [docs/performance.md](../docs/performance.md#relayed-meshes) the figures.

## What a stack offers

This section and [that on meshes without tables](#meshes-without-neighbor-tables) describe the first version. [Multicast queries](parent-queries.md) have replaced the table.

The prototype took each neighbor's rank from the model. No stack that we read gives that.

| Source | What an application gets |
| --- | --- |
| Nanostack, `ws_neighbor_info_get` | The whole table, with link-local addresses, signal levels and ETX. Only up to five parent candidates have a rank, and other entries expire after 260 to 600 s. |
| The Wi-SUN SDK of Silicon Labs | The primary and secondary parent, and the children |
| `wsrd` in `wisun-br-linux` at `cd6874cd` | The D-Bus properties `PrimaryParent` and `SecondaryParent` |

So `meter.NeighborTable` lists addresses only, and a neighbor's own ack says whether it has a path. The model's complete table has every neighbor in range, which flatters a real one with expired entries.
A meter that knows only its parent still gets packed bundles and forwarded acks. Link-local multicast might find heads without a table, and signal levels might choose better ones. We tried neither.

## What each part gains

The parts share one format, so we measured each by removing it alone. The runs have 1,000 meters, a cutoff of 45 s, a storm with a leader failure, and 40 seeds from 700000.

| Removed | Totals passing | Storm p50 / p95 (s) | Calm p50 (s) | What changes |
| --- | --- | --- | --- | --- |
| Nothing | 100% | 47.9 / 52.1 | 36.0 | |
| Alternate parents | 92.5% | 81.9 / 89.0 | 36.0 | The last report arrives after 67 s, not 34. The seal still trusts the tree, and leaves out 42 meters. |
| The election, so that all 150 heads are polled | 27.5% | 153 / 192 | 138 | The last report arrives after 105 s. |
| Shares in bundles | 100% | 54.0 / 62.0 | 40.6 | Shares take 8.9 s, not 2.9. |
| Acks in bundles | 100% | 48.0 / 51.3 | 36.0 | The acks' p50 and p99 are 58 and 148 s, not 3 and 22. |

## Costs

- **Airtime.** Handoffs took 55% more on real processes (3,785 against 2,446 s in `substation-cost.yaml`), and 81% more in `links/relays.yaml`. They are link-local. The routed traffic of that scenario fell by 61%.
- **A link's first interval.** With 500 meters at 50 kbit/s its total takes 73 s, and took 66, with a maximum of 108 against 74 s. The leader must first find the heads.
  In that interval of `substation-cost.yaml`, with two interleaved collectors, only 95% of the meters had their ack 25 s after the outcome.
- **Late totals on a full, slow mesh without neighbor tables.** With 500 meters at 50 kbit/s 86% of the storm totals meet the deadline, where the previous release met it in all. [The next section](#meshes-without-neighbor-tables) has the causes.
- **Not traced.** With a cutoff of 45 s, one run of `links/relays.yaml` in seven took 102 s on an overloaded host, where two repetitions of its seed took 48 and 54 s. In one batch at 4,000 meters the acks' p99 was 172 s.

## Meshes without neighbor tables

The first version of the tree made these worse than the release `20d2da5b`, and left out live meters. The table has the storm totals of `-neighbors none -cutoff 70s`, with seeds from 50000 that no tuning had used.
Each cell has the share that passes, and the share of the live meters that is included or the number omitted.

| Case | Seeds | `20d2da5b` | First version | Now |
| --- | --- | --- | --- | --- |
| `relays-50 -meters 300` | 96 | 72.9%, 99.90% included | 56.2%, 18 omitted | 96.9%, 0 omitted |
| `relays-50` | 96 | 100%, 99.99% included | 65.6%, 16 omitted | 86.5%, 0 omitted |
| `relays-150 -meters 2000` | 16 | 98.4%, 100.00% included | 100%, 0 omitted | 98.4%, 0 omitted |

There were three causes. The release has all of them, but it has more time left to ask every missing meter, which hides the last two.

| Cause | Change |
| --- | --- |
| A head that has had no request sent its report after 0.8 round times. In a storm the timeouts of the dark heads prolong the first round beyond that, and the reports of the remaining heads collide. Fetches of names are short, so they probably raise the measured rate and shorten the stated round time too. | Without alternate parents it waits 1.5 round times, still at most until the cutoff. The seal waits accordingly. |
| A head that is drained within the burst sends no notice, because it expects a second request. A new leader did not know of that request, and took the head for drained. | The heartbeat lists such heads. A new leader also asks a head whose own report it lacks. |
| A notice often collides with another head's answer. Its backoff reached 32 to 64 s, so three losses left out the subtree that had joined the head. | The period stays at 8 to 16 s until the retry limit. |

These are the steps on tuning seeds of `relays-50`. A difference of five points is within the noise.

| Variant | Seeds | Passing, 300 and 500 meters | Omitted at 500 |
| --- | --- | --- | --- |
| First version | 48 | 50%, 81% | 11 |
| Requests of the old kind | 96 | 58%, 88% | 10 |
| The same, with the release's echoes, reservations, handoff delays and retirement of heads | 96 | 66%, 86% | 42 |
| Unasked reports spread over half a round time | 48 | 40%, 90% | 11 |
| Unasked reports after 1.2 round times | 48 | 88%, 92% | 5 |
| After 1.5 round times, and up to 25 s after the cutoff | 96 | 100%, 88% | 16 |
| After 1.5 round times, with the owed requests inherited | 144 | not run, 91% | 11 |
| The same, with requests of the old kind | 144 | not run, 96% | 7 |
| With fetches again, and a request to a head whose own report is missing | 144 | not run, 91% | 12 |
| The same, and drained heads never lift the seal's wait for unasked meters | 144 | not run, 73% | 3 |
| **The same, with the bounded backoff of notices instead of that wait** | 144 | not run, 91% | 1 |

Requests of the old kind were not adopted. They gain about five points at 500 meters, but passed 96% against 100% at 2,000 meters (24 seeds), and they carry neither acks nor larger reports.

At 500 meters the wait is already at its limit, the cutoff. In the late totals that we examined, the first round had not ended by then and the link collapsed, or all live reports had arrived, but undrained heads made the seal wait for unasked meters.
The release has no such wait. We did not find why its first round is about 6% faster even with requests of the same kind.

## Why large meshes collapsed

The prototype passed 41% at 3,500 meters. Timelines showed two loops.

- **A poll's timeout was shorter than its answer.** The timeout was about 0.4 s, and a head at the rim of the border router's range needs longer for four bundles. The leader then polled the next head.
  Heads cannot sense each other, so both repeated their frames, and the next poll timed out too. Now a large answer reserves the link for three timeouts.
- **The children of a full relay resent whole bundles.** Now a refusal is explicit, and the child asks again with an empty handoff. A relay makes room by replacing entries that it has passed on with their names.

At 4,000 meters these took the calm p50 and p95 from 90 and 110 s to 72 and 77 s, and the storm from 75% passing to all on the tuning seeds. Of 960 totals on fresh seeds, 6 were late. The remaining bound is about 80 reports per second at the border router.

| Further variant, calm, 4,000 meters, tuning seeds | p50, p95 (s) |
| --- | --- |
| Chosen | 71.7, 77.2 |
| A child of the border router with 40 or more entries always stays a head | 79.0, 83.9 |
| Handoffs wait 1.5 ticks for further entries, not 0.5 | 74.6, 104.9 |
| The same, with one head in 16 | 72.8, 81.9; the acks' p99 is 37 s |
| Bundles of 1,000 B, before the two fixes | 83.7, 105.8, against 87.9, 98.2 |

We did not sum ciphertexts at relays, because 4,000 meters pass without [its costs](relays.md#why-relays-do-not-add-ciphertexts).

## What failed

| Attempt | Result | Now |
| --- | --- | --- |
| Subtrees join any elected head | One head reached its limit of 1,024 entries, and a total lacked 44 live meters. | A member with a backlog leaves a head that refuses it twice. |
| A new leader asks for shares at once | Direct requests delayed the polls that would have given it the routes. Shares took 41 to 57 s. | It first fetches the names of the entries. |
| Polls for all 150 heads of a mesh without neighbor tables | The first interval took 78 s, and one storm 131 s. | Such a head gets two fetches and then sends notices. Its meters' shares are direct. |
| A meter with a table always expects polls | During an upgrade no heads are elected yet, and 16 of 48 totals were late. | It expects them only once the center has stored its capabilities. |
| A seal waits while 2% of the meters have had no request, also without neighbor tables | A late successor first fetches from 150 heads, and 5 of 80 totals were late. | Drained heads lift that rule for meters without alternate parents. |
| Polls at the usual rate after an outage | They took half of the link from the requests that confirm rosters. | The period grows while over a fifth of the meters wait for a request. |
| Acks through the tree, and nothing else | A missing ack had been a meter's only sign of a stale address. | The leader asks for the address through the head. |
| Each head counts the failed parents below it, as evidence for the seal | The seal's sample of requests made it unnecessary. | Deleted |

## Faulty relays

Every entry keeps its meter's tag, so a relay can drop or repeat one, but cannot invent one. A head loses its priority and its downlink after ten requests that bring no new entry.
A forwarded share request has one attempt, and is then repeated directly. Reports that a relay drops are found by the seal's sample. `relays_test.go` in `internal/verify/simtest` has these attacks in both formats.

## Meters of the previous release

A meter's first handoff has the old format with an offer, which an old parent acks as before. We ran the previous release's relay code in a part of 1,000 meters, with a cutoff of 70 s and 24 seeds.
Every total passed, and none lacked a live meter. That was a temporary copy of the old code, so the repository tests the old formats, but not this mix.

| Old meters | Storm p50 (s) | Calm first interval (s) | Acks p99 (s) |
| --- | --- | --- | --- |
| 100% | 110.0 | 57.2 | 118 |
| 80% | 109.6 | 57.9 | 112 |
| 50% | 109.5 | 50.8 | 110 |
| 20% | 99.0 | 45.9 | 88 |

Meters elect heads only once their servers have shown that they poll. New meters with fog nodes of the previous release have not been measured on the model.
