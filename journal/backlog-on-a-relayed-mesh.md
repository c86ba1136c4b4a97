# The backlog of a center outage on a relayed mesh

## Problem

The target is that a backlog drains at eight times real time while current totals stay on time. That had been measured for the center, and for meters behind a NAT,
but not on the relayed meshes of the target fleet at 5-minute intervals. The first try, an outage of an hour after a storm that left 8% of the meters dark for good,
had 12 of 48 totals unpublished 940 s after the center's return, and a current total 39 s late.

All figures are from virtual time, with one seed for each cell: `testdata/relayed-center-outage.yaml` of simtest with other lengths and shares of dead meters.
It has 1,000 meters in two neighborhoods on one border router of 150 kbit/s. The *drain* runs from the center's return to the last backlog total.

| Outage | Dead meters | Drain before the change | Times real time | First current total |
| --- | --- | --- | --- | --- |
| 15 minutes | 0.5% | 28 s | 32 | 49 s |
| 15 minutes | 8% | 32 s | 28 | 56 s |
| 30 minutes | 0.5% | 478 s | 3.8 | 111 s |
| 60 minutes | 0.5% | 589 s, and 585 s | 6.1, 6.3 | 97 s, 124 s |
| 60 minutes | 8% | Over 940 s | Under 3.8 | 107 s, and 160 s for the third |
| 180 minutes | 0.5% | 1,517 s | 7.1 | 70 s, and 112 s for the third |

**There are two regimes.** For three intervals the meters still report, and the drain is only the holders' shares. After that a meter's roster is unconfirmed, because the center
may have replaced it, and the meter holds its readings unencrypted. Each meter then needs a request of its own, which confirms the roster and brings a run of old reports.
The tree carries neither.

## Options

Each alone, with the drain for 30 minutes and 0.5% dead, for 60 minutes and 0.5%, and for 60 minutes and 8%:

| Change | Drains (s) | Kept |
| --- | --- | --- |
| None | 478, 585, over 940 | |
| A: an overdue last interval joins the run, and saves one request for each meter | 451, 583, over 940 | No. With the others it delayed the first current total, because rosters were confirmed more slowly. |
| B: an old report of a responsive meter no longer cancels the misses of the others | 464, 558, **685** | Yes |
| C: a run costs a quarter of its reports in the window | 484, 567, over 940 | No |
| E: a run costs as much as one report | 456, 557, over 940 | No |
| B, and D: a request to a dormant meter costs a quarter | 416, 575, **572** | Yes |
| B, D and E, and the answer to a run may take twice the target round trip | -, 544, 491 | No. A tenth, for a looser delay bound on every link. |
| The same with three times | -, 613, 530 | No |

**A wrong guess** was that the cost of a run held the link back. The window stays at 1 whatever that cost is, because a long frame over several hops alone exceeds the target round trip.
With a window of 3 the border router took 7 to 9 runs a second in place of 4, but the round trips tripled, and the whole drain gained little.

**The cause with dead meters.** Any overdue report counted as a sign that absent meters were back. The leader then forgot the misses of 80 dead meters, and asked each every 8 s.
With a window of 1 or 2, each of those requests closed the link for a timeout of about a second. Current totals then waited up to 60 s for the same timeouts, and now take 49 to 67 s.

The first current total of the middle case took 106 to 133 s in these nine runs, without a pattern. Its center returns 20 s before a close.

On real processes, `scenarios/scale/center-outage.yaml` at `898ed561` drained an hour in 645 s, which is 5.6 times real time. It has two border routers and 8% dead meters. Every current total was on time, and there was no violation.

## What stands in the way

After an hour, the link needs these times, from the timelines of those runs:

| Work | Rate | Seconds |
| --- | --- | --- |
| One request for each meter's run | 4 to 5 a second | 220 |
| A second one, for the interval that closes before the meter has been asked | 11.5 a second | Up to 87 |
| 96 share exchanges for each of 12 intervals, one by one | 9 a second | 128 |
| Two current intervals | | 60 to 100 |

That is about 500 s, or 7 times real time. Eight times needs runs and old shares in the heads' bundles, and a roster's confirmation through the tree. Today a relay keeps only the last interval,
and a confirmation is a privacy rule, so that is a change of the protocol. The same 11.5 requests a second make the first current total after a long outage late on a border router of over about 1,000 meters.

While the center is down, the meters' syncs and polls also collapse the mesh for up to two minutes of an interval, because they all fall into its idle period of 180 s.
That cost 60 s of the 30-minute case.
