# The fog schedules the radio

## Problem

With frame overhead counted, the first protocol needed 250 kbit/s for 2,000 meters. Sending each live report and 43 share exchanges once takes 63 s at
60 kbit/s. The rest went to acks, to blind retries, and to the congestion that those caused. Absence was inferred from a model of the meters'
timers, with 22 fields per interval.

## Rules

1. The channel is a timeline. A request books its own airtime and that of its answers.
2. Each ignored request multiplies a meter's chance of being alive by the loss of the controls that were asked with it. Below 0.1% it is absent.
   If no control answered, the factor is 1.

The second rule replaced the service windows, the congestion test, the flapping-link test and the overload flag. An outage, a full socket and a full radio
queue all lose the controls too.

## Steps

Deterministic simulation, 2,000 meters and 5% loss. The steps were cumulative, and the seed counts small, so each row shows only the case that it was made for.

| Change | Case | Before | After |
| --- | --- | --- | --- |
| First version | Storm and leader fault, 60 kbit/s | | 2 of 4 seeds; one total pending at 300 s |
| Queue delay from a low quantile, over two windows; requests in rotation | The same | 2 of 4, median 113 s | 11 of 12, 108 s |
| Ask again for as long as requests yield reports | All meters return by 90 s | 0 of 12, 96.8% included | 8 of 8, 99.997% |
| The same | Storm | 99.94% included | 99.99% |
| Meters stay quiet while the fog collects; a request confirms its epoch | Rotation at 60 kbit/s | 0 of 2, worst total 94% | 3 of 3, 99.8% |
| The same | 17 kbit/s | 40–50% of the time useful | 71–75% |
| Small unicast batches share their controls | No multicast, 100 kbit/s | 8.3 s of probes | 1.7 s |
| The leader repeats a lost first sync reply, so waiting meters can back off | First key setup | 1.60 times the minimum | 1.30 |
| Spaced requests, merged retries, overbooking by measured yield | Storm | 17 of 18 | 60 of 60, median 104 s |

## Wrong guesses

- **The minimum delay is the delay of an empty queue.** After a failover, answers to the old leader's request looked instantaneous. Every later window then seemed
  congested, and the rate fell from 60 to 14 kbit/s.
- **Missing answers show congestion.** We never tried that one: a storm looks the same, and a lower rate brings no dark meter back.
- **Overbooking is nearly free.** An error of 3% over an 8 s batch builds a queue that drops the next request. It now has a margin and is smoothed, and we could not
  measure a gain in the median from it alone.
- **Idle gaps should be filled.** At 30 kbit/s a batch lasts 28 s, so the next neighborhood must wait until this one has finished. We filled the gaps with unicast requests for the
  next. The last total then came at 198 s and the second at 97–126 s; leaving the gaps idle gave 193 s and 93–100 s.
- **A meter that has heard nothing by the deadline should retry.** On an overloaded mesh that is half of the meters, and their retries took a third of the channel.

## The 80% target

At twice a mesh's capacity, first deliveries and share exchanges are 86% of what is transmitted, and 72% of the elapsed time. The rest of the time is three timeouts per
neighborhood. Overlapping neighborhoods hides those, but then none finishes until nearly all do. On paper, running the next neighborhood at three quarters of the rate
beside the last steps of this one gives 78%, so we did not build it.

## Time

The fog decides nothing by its own wall clock. It follows the center's time on its monotonic clock, and caps that by the median that meters state in probe replies. We first
meant to sample whichever meters were talking. That selects exactly the meters with wrong clocks, so probes go to meters that have just answered, or to all in turn.

## Gateways

A leader whose own meter link fails could resign. It instead sends through the next replica. That needs no write at the center, so it can be tried after one unanswered round, and a dark mesh
does not pass its leadership around for hours.

## The last moment was too early

When 150 meters of one neighborhood returned at 90 s on a 60 kbit/s mesh, a quarter of the seeds left some of them out, and yet published
at 108 s. The seal margin held two timeouts for the recovery, and a timeout is already the round trip plus four deviations, which the
returning meters inflate. Traces also showed a hundred meters that were due for a unicast request, and were left out of every multicast
one while they waited for it.

| Passing seeds | Late return, 60 kbit/s | Storm, 52 kbit/s |
| --- | --- | --- |
| Before | 30 of 40 | 33 of 50 |
| Multicast also lists meters that wait for unicast | 29 of 40 | Not run |
| A margin of one timeout | 31 of 40 | 44 of 50 |
| Both | 37 of 40 | Not run |

I expected the smaller margin to trade omitted meters for late totals. It did not: over 140 seeds of four cases near their lowest
rates, the same six had a late total with either margin.

## Wrong withholdings in 100,000 seeds

The first pass of 101,520 fresh seeds withheld 19 totals whose meters were alive. In each, silence had counted although the fog had
given the meter no real chance to report. The rules were added in this order, on those seeds:

| Cause | Rule | Seeds left |
| --- | --- | --- |
| Behind a NAT, a center outage stalled syncs or left reports without a leader. | A center outage is an interruption of service. This replaced a narrower rule about syncs. | 9 |
| A meter with an old route could not verify the new leader's multicast requests. Or it had changed its port while the mesh had no leader. | Withholding needs one ignored unicast request. A leader without a predecessor waits as after an outage. | 3 |
| A meter without a stored address answered one multicast request, the answer was lost, and it was not asked again. | Below the floor, such meters are always worth a multicast request. | 1 |

In the last seed, 1000820040, a meter changed its port during overlapping faults of several replicas. I did not find its cause.

A second pass of 101,520 other seeds had five failures. One was a withholding after the servers' clocks had been behind by less than an
interval, so any forward step of over 12 s is now an interruption. Three remain: 2001051113 withholds a total behind a NAT after all three
disks were lost, 2001380576 adds 7 s after a failover, and in 2001450050 a meter lacks its final ack after 4.5 minutes. The fifth, a total
that was late behind a backlog, passes since probes live longer, probably by chance.

"Without a predecessor" first meant that the node had not been a synced follower a moment before. The history check then withheld
totals 11 to 20 s late after two ordinary faults in a row. It now means that the node has heard no leader for a cutoff. That brings back
seeds 1000130094 (a sync behind a NAT that goes to failed replicas) and 1000390007 (four of five replicas fail, three with their disks).

A third pass, before that change, withheld five totals in 98,640 seeds. In four, a live meter ignored every unicast request of a new
leader, most likely because it had changed its port. A meter that retried by itself before any withholding would end this kind, at
the price of contention in an overload. Seed 3000972099 takes minutes to run: every center clock is before 1970, and the fog nodes
repeat each refused request at once.
