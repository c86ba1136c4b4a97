# Who limits the load behind a NAT

## Problem

Behind a NAT the fog cannot reach a meter that it has not heard, so no window limits the reports. A border router of 150 kbit/s carries about 7 unpaced reports per second, and under 1 once it has had more.
After [eight fixes](bugs/collection/nat-mesh-collapses.md), the first interval of `nat-mesh` (1,500 meters on five border routers) still took 420 to 485 s, and 22 of 48 storm totals passed.
A cell of 6,000 meters on 250 kbit/s was late in its first interval. Timelines of single seeds showed five causes:

| Cause | Evidence |
| --- | --- |
| The first schedule came from key setup. | It had measured 691 reports per second, where the five border routers carry 35. |
| A meter's rank was 0 until its epoch was in force, so a key setup in advance gave every meter the same send time. | With a correct round time, 12% of the first intervals still collapsed, because early meters were told that the mesh was small. |
| Retries ran during the first attempts. | One border router got 4 first attempts per second, and over 10 with the retries after dark parents. |
| Every meter sent to the leader. | After its failure each remaining report crossed the mesh twice, which no schedule fits into the deadline. |
| Polls and shares came on top. | The holders polled during the retries, the others polled for acks during the shares, and the shares' window of 35 lost half of them. |

## Options

| Option | Judgment |
| --- | --- |
| Meters keep their bindings open, and the fog requests each report | A keepalive in 25 s is 12 datagrams per second for 300 meters, more than the mesh carries. |
| A meter asks for permission first | That datagram costs as much as the report. |
| Relays behind a NAT, with heads that keep a binding | It would close the loop, but only for firmware that relays, which this scenario lacks. Not built. |
| A better backoff in the meter | A meter sees only its own loss. A search for the capacity by doubling takes about four times the airtime, and each failed step costs 30 s of collapse. |
| **A timetable that keeps each kind of traffic to its own period** | Chosen. It needs no new field, because a `round_time` above the burst already tells a meter that its link is full. |

[Collection](../docs/collection.md#load-behind-a-nat) has the timetable. Earlier firmware follows all of it but the deferred retry.

## What each rule gains

Totals that pass, in the storm interval and in the first. The runs start from a copy of a key setup, with the schedule that it assigned. Each row is from the code of that moment, so compare only within a group.

| Case, seeds | Rules | Storm | First |
| --- | --- | --- | --- |
| `nat-mesh`, 12 | A first spread of 55 s | 67%, 10 of 36 unpublished at 300 s | 53% |
| | And a first round time of 41 s | 78% | 92% |
| | And deferred retries | 78% | 100% |
| | And a spread of 60 s in place of 55 and 77 s | 81% | 100% |
| `nat-mesh`, 16 | Without, and with 20 s for the shares | 75%, 92% | 100% |
| `nat-mesh`, 16 and 20 | The whole timetable without, and with shares at half of the rate | 90%, 98% | 90%, 98% |
| `nat-multihop`, 40, with a failure of the leader at any time | Before | 48% | 0% |
| | Deferred retries and late holders, with every meter at the leader | 13% | |
| | Deferred retries and divided replicas, with early holders | 70% | |
| | All three | 100% | |
| The cell, 3 | First retries from 60 s, and from 50 s | | 75%, 100% |

The rules work only together: deferred retries without divided replicas are worse than neither, because all the meters after a failure then retry within 24 s.

## Result

Fresh seeds, each with its own key setup:

| Case, seeds | Totals that pass | Slowest (s) | Live meters included |
| --- | --- | --- | --- |
| `nat-mesh`, 80: first interval, and storm | 97.1%, 90.8% | 134, 136 | 100%, 99.97% |
| `nat-multihop-first`, 60 | 96.7% | One collapsed | 99.96% |
| The cell's scenario file in its first interval, 10 | 96.7% | 129 | At least 99.97% in the 7 seeds without a late total |
| `nat-cell-backlog`, 16: the totals after the outage | 100% | 110 | 100% |

Nearly all the misses are late by a few seconds: the totals of a mesh are sealed together at 103 s, and their shares then take 15 to 20 s. A seal at 100 s passed no more, and left out three times as many meters.

On real processes, with earlier versions of these rules, 4 of 7 runs of the mesh's scenario had every total on time, and 2 had one late total. In the other, some border routers collapsed in the first interval, for a reason that was not found; the host was overloaded.
A total there was sealed without 6% of its meters, so a total is now postponed while another of its mesh is below its floor and still gets reports. No test covers that rule.

## What failed

- A spread of 54 s collapsed in 4 of 20 storms. One of 64 s left out more than twice as many meters, whose routes were repaired after the seal.
- A first retry after 3/5 of the remaining time delayed the last reports, and passed 75% of the storm totals where no change passed 85%.
- Share requests in turn for each total, or in a shuffled order of the holders, gained nothing. Pacing at two thirds of the rate passed 85%, and at half 95 to 98%.
- Pacing the shares of a cell made its last totals up to a second late in 5 of 12 seeds, against 3 of 10 without. Only a mesh is paced.
- The wrong guess was that 300 meters are at the mesh's limit. Without retries and polls on top, it carried 30 reports per second with a round trip of 300 ms.
- The fog cannot find a mesh's capacity by probing: at 83% of the load that collapses it, the round trip was still below its target. A mesh with a raised cutoff therefore keeps the assumed rate.
- A mesh of 40 or 50 holders on 50 kbit/s is full of polls, and not of reports. With late holders and deferred retries, 1 of 36 and then 2 of 72 outages had a late total, because the shares met all the polls. Neither rule applies there now, and 0 of 96 fail.
- Discarding the rate of every key setup would let one slow answer on a fast link turn its demand into its capacity. Only a link that is assumed to be slow discards it.

## A lasting overload

700 meters on one border router need over 100 s, so a spread of 60 s collapsed the mesh in every interval. Once two intervals in a row have shown that, the spread now follows the measured round beyond the deadline.
One interval is not enough: after a single overload, the next totals would be late on a link that has recovered.

| Spread, over 9 intervals of 15 minutes after the first | Median (s) | Slowest (s) | Live meters included |
| --- | --- | --- | --- |
| At most 60 s | 544 | 627 | 100% |
| 1.5 rounds, with the seal's waits by the present estimate | 245 | 790 | 99.79% |
| 1.5 rounds, with waits by the spread that was assigned | 171 | 703 | 100% |
| **2 rounds** | 190 | 442 | 100% |

With 1.5 rounds a quarter of the intervals collapsed, because the measured rate includes requested exchanges, of which the mesh carries 10 per second.
On a single channel at 2 times its capacity (500 meters, 15 kbit/s), 4/3 rounds leave the median at 315 s, and lower the slowest from over 1,000 to 458 s. Its seal waits for the slow retries of the last meters.

Two steps left out meters, and were corrected. A meter whose send time was after the deadline took its first attempt for an overdue retry, which waited for the timer of an older report.
And the longer wait for attempts made a late total count the burst of its own interval as the meters' next reading, which left out 3% of them.

The table is from a version that also extended the spread in a link's first interval. The rate early in a burst is too low, and meters that lost their final ack kept the long delay that it gave them, so 7 of 876 missed their next total.
The spread now grows only after an overdue report in the second interval.

**Still open then,** and since [replaced](nat-overload.md). The first two intervals of such a mesh collapse, and take about 585 s. With intervals of 300 s it never recovers, because the meters that have had no ack overload the mesh again at each close.
A backoff of two thirds of an interval after an unanswered report did not end that. A meter could instead spread its first attempt over the whole interval, but one that was merely dark would then miss its total.

## Costs

- On a full link a complete total is published at about 90 s, because its holders return only from 76 s on. A total with a dark meter takes about 110 s.
- A fast cell of over 1,500 meters, and any mesh of over 70 with a raised cutoff, has a spread of over 30 s. The cell loses it within about nine intervals.
- Two thirds of a full link's datagrams cross the backhaul, and the failure of a follower now costs as much as that of the leader.
