# Fault scenarios on real processes

Figures are single runs with ElGamal, on a 32-core AMD EPYC VM that other work kept at a load average of 30 to 130.

## What counts as a violation

Exactness, durable acks and the privacy floor have no excuse. Freshness has assumptions, and a checker that excuses too
much cannot fail. Two options were rejected: excusing every total near a fault would pass a system with no failover,
and excusing none would fail "whole center down". So eligibility depends on the fog majority alone, and a late eligible
total always lowers `on_time_fraction`. It is also a violation unless the record shows that the center's quorum or the
holders' threshold was missing. No outage excuses withholding. The checker's tests have both sides of these rules.

## Findings

**The 22 small scenarios all passed on their first run.** The one fault in the system came from a long one.

**After an outage of 96 intervals, 63 totals of one neighborhood were withheld** (`long-outage.yaml`). Meters send their
backlog newest first, so the oldest intervals have no report for a while. The leader knew to wait, because it saw the
backlog advance. A follower did not, and withheld them all 1.5 s after it took over. Followers now track the backlog
through replication. Restarting the wait at every takeover also fixed it, and was dropped because it delays a rightful
withholding. With the fix, all 360 totals were published, the backlog drained in 21.6 s (5.4 intervals), and the 69
totals outside the outage had at most 104 ms of added latency.

The first regression scenario, with a backlog of 15 intervals, passed on the faulty build too. `backlog-failover.yaml`
has 25 and a later kill: the faulty build withholds 11 of its 75 totals.

**Fourteen clusters at once starved two cores.** Five of 46 runs missed a deadline or an expected count, with the
simulated meters 1.7 to 7.1 s behind schedule. None broke a safety promise. A run needs about a quarter of a core, so
the tests now run two per core. No scenario or limit changed.

## Mass failure

`mass-failure.yaml`: 200,000 meters on an ideal radio. All 800 totals were published by the deadline. Reports and acks
took 108 B per acked reading over the run, against 84 B without a retry, so there was no retry storm.

| Fault at 15 s after the close | From close, p50 / max | Ack p99 |
| --- | --- | --- |
| 10 of 100 fog nodes down for 60 s | 45.2 / 98.2 s (45.5 s without the 8 totals that lost their majority) | 3.9 s |
| All 103 nodes down for 5 s | 49.6 / 54.8 s | 14 s |

Totals with one dead replica had an added latency of 0.25 s (p50) and at most 3.37 s, over the target of 3 s. A meter
whose first attempt goes to the dead node retries after 3 to 3.4 s, and a complete neighborhood is ready as soon as its
last meter has sent.

## Soak

`soak.yaml`: 1,000 intervals of 2 s, 2,500 meters, 164 node faults and 57 meter faults. All 12,000 totals were published
on time, with an added latency of 89 ms (p50), 701 ms (p99) and 2,876 ms (maximum).

| Largest in intervals | 0-99 | 200-299 | 400-499 | 600-699 | 900-999 |
| --- | --- | --- | --- | --- | --- |
| Fog memory (MB) | 62 | 63 | 62 | 61 | 61 |
| Fog disk (MB) | 6.3 | 4.4 | 6.4 | 6.2 | 6.2 |
| Center memory (MB) | 80 | 94 | 108 | 110 | 135 |
| Center disk (MB) | 3.2 | 9.4 | 10.2 | 13.9 | 21.7 |

The center keeps every outcome, so its disk grows. Its memory had not leveled off when the run ended.

## A narrow mesh

`narrow-mesh.yaml`: 2,000 meters share one channel, in a calm interval and in an 8% storm.

| Scheme, kbit/s | Published of 8 | Included | Slowest, from close | Report and ack bytes offered |
| --- | --- | --- | --- | --- |
| ElGamal, 150 | 8 | 96% (all that sent) | 47.1 s | 0.33 MB |
| ElGamal, 50 | 8 | 96% (all that sent) | 52.4 s | 0.33 MB |
| Paillier, 150 | 8 | 90.1% (the floor) | 108.0 s | 25.5 MB |
| Paillier, 50 | 0 | | withheld | 35.8 MB |

Paillier's 2,000 reports need 279 s of airtime at 50 kbit/s, and the checker reports its 8 withheld totals as violations.

The first model of the mesh dropped any datagram once 1 s of airtime was queued, so a small ack was as likely to be
dropped as a Paillier report. At 150 kbit/s only 499 reports had been acked 40 s into the second interval, and nothing was
published. That blamed Paillier for the model. The queue is now limited in bytes, so a small datagram can fit where a large one does not.

### Congestion is not a dropout

Those 8 withheld totals were a bug: every meter was sending, and about 1.5 new reports per second and neighborhood were arriving.

| Option | Verdict |
| --- | --- |
| Any recent new report postpones the withholding | Not built: one straggler would make an over-limit neighborhood miss the deadline. |
| No gap of 15 s since the cutoff, and 3% of the meters after the midpoint of cutoff and deadline | Not built: stragglers fill the gaps, and a street that returns late supplies the 3%. |
| The same, and 3% before the midpoint too | Chosen (`internal/fog/replica/congestion.go`). |

The overdue rule counts only reports that arrive after the deadline, so by itself it would withhold at 120 s. A congested
total therefore gets one full window past the deadline.

With Paillier at 50 kbit/s, the scenario now ends with 8 totals pending and none withheld. The checker reports them as
`never_settled`, rightly: each 130 s interval needs 279 s of airtime. With the default timing and the link both ten times
faster, and no storm, the first interval's 4 totals were published with every meter, 3.0 to 3.2 deadlines after the close.
