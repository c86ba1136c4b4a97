# New meters under the fog nodes of `20d2da5b`

## Problem

Upgrades must work in any order, and two known issues advised updating the fog nodes first. One came from reading, and the other had not been traced.

## Two ways to run both releases

| Method | Cost of one run | Limit |
| --- | --- | --- |
| Today's `fogsum sim run`, starting the release's program as its nodes | 4 to 9 minutes | Too few totals to show a rare omission |
| The release's deterministic simulation, with today's `meter` and its imports copied in under other import paths | Seconds | Its radio has no multicast. |

Neither is kept, because each needs a source tree of that release. The second took five conversions of types, and today's parser of relayed reports for the checker.

## Retry runs behind a NAT

Eighteen totals on real processes showed no omission, and the new meters were faster than the release's own. I nearly closed the issue on that. The omission needs a total that has met
its floor when the first pause begins, which is a mesh just above its capacity. With a storm and a failed leader, on one border router of 150 kbit/s, 30 seeds from 100 with two totals each:

| Meters | 250: short totals | Included | 300: short totals | Included | Unpublished after an interval |
| --- | --- | --- | --- | --- | --- |
| Of the release | 12 | 99.58% | 4 | 99.79% | 25 |
| Today's, always in runs | 10 | 98.94% | 12 | 98.33% | 8 |
| **Today's, in runs once the center has stored their capabilities** | 8 | 99.74% | 1 | 99.93% | 5 |

The center stores capabilities only after the finalization, so that shows that every fog node knows the pauses. The `overloaded` bit comes only from such a node, and needs no gate.
The cost is time: at 300 meters the median total takes 584 s instead of 442. The remaining short totals are the release's own seal. With today's servers `nat-multihop` and `nat-multihop-first` passed 12 of 12 fresh seeds.

## Missing acks on a relayed mesh

The acks stopped for good 3 s after the deadline, in some runs and not in others. A log of each datagram showed 17 requests for the manifest per second from then on: all 1,000 meters stated their
capabilities in one idle period, and collapsed the mesh. Those extra syncs are spread over two hours, but the simulator steps the meters' timers by three hours after the key setup, which made all of them due.
Today's center stores the capabilities in the key setup, so only an earlier one showed it. A real mesh needs a common gap in its meters' calls for that.

| Change | Runs of 1,000 meters with every final ack within the interval |
| --- | --- |
| None | 4 of 8 |
| One attempt per interval for such a sync | 7 of 8 |
| The same, and a random delay before it | The acks stopped in both runs that I read. |
| **A sync that is over two intervals overdue is drawn again** | 7 of 7 |

The first two came from a timeline in virtual time, which has no such step, and showed an eighth of the meters retrying. That is real at intervals of 200 s, and slows the last acks by about 15 s.
At 15 minutes the acks took as long as with the release's meters, so I removed both changes.

## Stored state

A cluster of the release with 90 meters was upgraded by the manual. It had provisional totals, three scheduled rosters, a scheduled feeder, a signed file in time and one too late, an unsigned proposal, a backup and an export.
Everything opened, and its backup then restored the finalized cluster. No defect showed. `TestUpgradeKeepsEveryStoredFile` repeats that with neighborhoods of five, whose totals wait for every meter, so it asserts no time.
The manual did not say what becomes of each of those files, and now has a table.
