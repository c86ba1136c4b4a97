# One feedback loop instead of link settings

## Problem

Protocol version 2 booked airtime on a timeline, from a configured rate. A multi-hop mesh has no such rate: at 150 kbit/s a border router receives about 12 requested
reports per second, and a tenth of that when it is offered more. Each counterexample had added a rule to the scheduler.

## Design

One window for each collector follows the delay of answers ([the rules](../docs/collection.md#the-feedback-loop)). The scheduler, probes, multicast and the probability
of absence are gone. The fog did not become smaller: `internal/fog` has about 10,200 lines without tests, against 8,637, with relays and the range proof's diagnosis.

## What each rule gained

Shares of totals that passed in a storm with a leader failure. Each row compares the code of its time with and without the rule, mostly on 40 seeds or fewer, so differences under 10 points are noise.

| Rule | Link | Without | With |
| --- | --- | --- | --- |
| Few echoes while only dark meters are left | Multi-hop, 400 meters | 83% | 95% |
| Pause while echoes go unanswered | The same | 95% | 97.5 to 100% |
| A least window of 1, not 3 or 4 | The same | 72%, 57% | 95 to 100% |
| Late answers take at most half of the window per round trip | Channel with a queue of 10 s | 87% | 100% |
| Each interval's lowest round trip replaces the base, and no sample is carried over | Multi-hop, 50 kbit/s | 50% | 97.5% (87% on 100 fresh seeds) |
| The last moment reserves the exchanges or three timeouts, not their sum | Congested cell | About 40% | 93% |
| Replies are also paced while echoes are lost | Congested cell, first interval | 15% | 90% |
| One meter's return makes all silent meters due | Every meter dark for up to 90 s | 84% | 100% |

Rules that lost:

- **A timeout shrinks the window while the round trip is above its target.** It gained on one link and lost on another, within the noise.
- **The base rises a little with each sample.** A collapsed mesh then teaches the loop that its delay is normal. A new path is now accepted only after eight slow requests in a row, each sent alone.
- **Acks and key setup prove a window.** A mesh carries far more away from its border router than toward it, so only what answers to requests have added is carried to the next interval.

Faults that only a timeline showed:

- Share requests have the highest priority, and starved the sync replies that their holders needed before they could answer. A total was 15 minutes late. Urgent setup now takes turns with them.
- After a rotation, sync replies waited behind a diagnosis, because they became urgent only once most reports had arrived. Seven totals in a row stayed withheld.
- A leader that had read the meters' clocks as hours behind opened no total, and so sent no echo to a silent collector. After an outage it never read them again, and refused every report as future.
- Receipts sent in a burst met a full queue, and 1% were delivered. They are now paced.
- A replaced leader kept replying, and held meters away from its successor. It is now silent when it reaches neither the center nor a majority.
- A new leader's first sample came from a collapsed mesh, and was 38 s. Its timeout of 104 s stopped all requests for several intervals. The first sample is now bounded.
- Share requests to holders that first needed a sync held the window until their timeouts, and starved those syncs. After 40 late keys a total took up to 250 s, and now 72 s.
- At twice the capacity of a multi-hop mesh, three unasked retries per second kept it collapsed for four minutes. Delaying them by the fallback spread raised the goodput from 30% to about 50%.
  The burst of unasked reports still wastes the first 65 s, because the meters cannot know that the rate has fallen.
- Behind a gateway, a sample was never allowed below the base. A base learned during a collapse then paced an idle link at 0.8 requests per second.

## New addresses

This design was replaced by [one announcement](address-changes.md).
Only a datagram that cannot be a replay moves a stored address, so a poll from a new address gets an echo. With a fifth of the meters renumbered in the minute before the close:

| The meter | Channel | Multi-hop | Relays |
| --- | --- | --- | --- |
| Polls until any ack, and retries its report | 4% | 67% | 83% |
| Is told to poll every 25 s until verified, with no report retries | 0% | 50% | 0% |
| Gets no ack until it is verified, and backs off (kept) | 70% | 79% | 8% |

The first two rows have 6 seeds, and the last has 100. No variant meets the target. The kept one is the only one in which a lost echo is repaired, and a meter cannot stay at a wrong address.

## What is left

- The loop controls only what the fog sends. Behind a NAT the meters' retries are most of the load, and at twice the capacity the goodput falls to [two fifths of the best](meters-behind-a-nat.md).
- A dark meter occupies the window for a whole timeout, four times. At 50 kbit/s that is most of the time after the cutoff.
