# Meters that the fog cannot reach

## The problem

In protocol version 2 the fog drives retries, and a meter that hears nothing retries only after the deadline. A total is
withheld just before the deadline. So whenever the fog could not reach a live meter, it withheld first and heard from the meter
afterwards. The simulation found that in 24 of its first 2,000 seeds.

| Cause | Rule now |
| --- | --- |
| A meter rebooted with a new address. Only the leader's memory had it, and the leader failed. | The leader probes a changed address. The reply stores and replicates it. |
| All disks were lost, and the addresses with them. | Silence counts only after the meters' own retries. |
| Behind a NAT, a majority lost a receipted report. | The same, and a receipt expires before the withholding. |
| The servers' clocks were far behind, so the fog refused reports as future ones. | Silence counts only from the end of that. |
| The leader was not in the meters' route yet. | A new replica sends through an older one. |

## Options

- **Withhold only after the meters' own retries.** This is the simplest rule, but every justified withholding would miss the
  deadline. It now applies only to meters that cannot be asked, after a failover or on a scheduled mesh.
- **Let a meter without a request retry earlier,** from 63.75 s. On a fast link the total is published before then, so it costs
  nothing. At 60 kbit/s the storm passed 15 of 15 seeds both with it (slowest 111.6 s) and without (114.7 s). It is still off where the
  contention window exceeds the cutoff, because a meter's turn may come later than that, and under overload such retries could take a
  third of the channel.

## Replacing the primary

Two seeds in 6,000 showed a leader that its meters did not know. We took that for a corner case, and wrote a full-size case to
confirm it. It passed 0 of 10 seeds: totals lacked up to 9% of the live meters, or came up to 6 minutes late. Those that had
fetched the new route served as controls against the others.

| A new replica sends through an older one for | Seeds passed | Worst total |
| --- | --- | --- |
| No time | 0 of 10 | 90.8% of live meters |
| 3 intervals, the delay that the operator commands assume | 2 of 10 | 98.2% |
| 12 intervals | 4 of 4 | 99.8% |

## A reboot of every meter

The last few missing meters get unicast requests, which went to stale addresses and counted as ignored.

| A unicast request on a multicast mesh counts | Reboot, of 40 seeds | Storm, of 40 seeds |
| --- | --- | --- |
| Always | 34 | Not run |
| Never | 40 | 38 |
| Unless an address changed in the last interval (chosen) | 40 | 40 |

## Three seconds for one failure

Version 2 first added up to 9 s on a fast link, where version 1 added under 3 s.

| Added | Cause | Rule now |
| --- | --- | --- |
| 3.5 s | A new leader's first requests kept the timeout of an unmeasured link. | Requests in flight follow the current timeout. |
| 3.9 to 9.1 s | Meters sent to a failed replica, and requests began only at 30 s. | They also begin once no report has arrived for 1.5 s. |
| 3.7 s | A leader cut off from both meters and center noticed one after the other. | The same gap starts a probe round, and a change of gateway polls the center. |

## Later seeds

| Seeds | Failed | Causes |
| --- | --- | --- |
| 10,000 to 15,999 | 6 | The unknown leader (2). Each interval's stragglers postponed a backlog forever. Two mistakes in the simulation. One wrong withholding, with two disks lost and four of five replicas cut off from the meters, whose cause was not established. |
| 20,000 to 22,499 | 3 | A leader without addresses sent no probe, so a dead link counted as working. Share requests starved the roster downloads that they needed. An overdue receipt outlived all five disks: not fixed, because its pause grows with the report's age. |
| 30,000 to 39,999 | 3 | A leader woke from a pause and withheld on the old answers in its socket. A meter that had answered a lost leader did not retry early. One mistake in the simulation. |

## 100 seeds of each radio case

| Case | Before | Cause | Rule now | After, on other seeds |
| --- | --- | --- | --- | --- |
| Uneven neighborhoods, 10% loss | 80 of 100 at 90 kbit/s | One false absence is over 0.5% of 150 meters. | Below 400 meters, a scheduled mesh needs 100 times the evidence. | 99 of 100 at 80 kbit/s |
| 30 s burst, 75 kbit/s | 97 of 100 | Answers to a cut-off leader made its successor halve its rate estimate. | A new leader does not estimate from reports for 12 s. | 100 of 100 at 70 kbit/s |
| 150 meters return at 90 s | One total withheld | Evidence from 90 s still counted as fresh. | It must be from after 97.5 s. | None in 100 |
