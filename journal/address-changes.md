# Finding a meter at a new address

## Problem

The fog requests what it lacks at a stored address, and any datagram may be a replay from somewhere else. So a poll from a new address got an echo, and only
the echo's answer moved the address: four datagrams, of which the echo waited for a full window. The source was kept in the leader's memory until then, and a failover lost it.

## Choice

An announcement is an unasked answer with the meter's time. The fog keeps that time as the version of the replicated address, so one datagram moves it, and no replica accepts it twice.
It carries the pending report, and then costs what a request and its answer would. The echo, the leader's contacts and their alternation with the stored address are gone.

A meter stores the address that the fog has reached, announces only another one, and reuses its port. `fogsum meter run` used to take a new port at each start, which was the usual cause of a new address.

Totals on time with 99.5% of their live meters. The first row has a leader failure and 50 fresh seeds, and the others 20.

| Fault | Multi-hop, 400 meters | Channel, 2,000 | Relays, 1,000 |
| --- | --- | --- | --- |
| A fifth move in the minute before the close | 100% (79% before) | 98% (71%) | 100% (2%) |
| All restart within a minute of the close, at their ports | 100% | 100% | 45% |
| The same, half at new ports | 75% (0%) | 62% (0%) | 17% |
| A fifth move without being told (8 seeds, an earlier commit) | 0% | 0% | 0% |

With relays, a restart before the close leaves every roster unconfirmed, so each meter must be asked singly.

## What each rule gained

Totals passing with a restart of all meters, half at new ports, on 6 to 10 seeds. The first delay is in round times.

| Variant | Multi-hop | Channel |
| --- | --- | --- |
| A poll with the time, after 0 to 0.5 | 0% | 37% |
| An answer with the report, and the other meters quiet for longer | 12% | 53% |
| After 0 to 1, with retries at least half of that apart | 50% | 41% |
| The same without the report in it | 50% | 37% |
| The same without the longer quiet time | 12% | 25% |
| With the schedule stored whenever the send delay changes from or to 0 | 70% | 45% |
| The same, but its ack does not confirm the roster | 70% | 17% |
| After 0 to 1.5, without that confirmation | 60% | 0% |

Both links do best at about 35 s, so the delay is the round time up to a third of the deadline. The same delay for a change while the meter runs fell from 100% to 50% on the mesh,
because it moved the announcements into the burst of reports. Those wait one timeout at most.

## What went wrong

- A meter without a slot cannot announce. If it was its collector's only meter, the echoes to its old address kept the window closed for its sync replies, for ever. One seed of 6,000 found it.
- Firmware that does not tell the meter its address misses the next total after a change if the unasked report is lost, and with a fifth of the meters that total stays withheld until they retry. The meter's only sign is silence, which is also what it hears when the report has arrived.
  Resending on silence would add a datagram for every such meter in every interval, so it was not built.
- A mass restart at new ports during a collection still misses. Every moved meter must announce, because it cannot know that the fog has its report: 1,000 announcements and acks take 33 s of a channel that has 30 s to spare.

## Meters that move during an outage of the link

Their announcements have a backoff of up to three round times when the link returns, and the late total was sealed after about 22 s, because only two new addresses made it wait.
`TestMeterWithANewAddressIsNotLeftOut/after_an_outage_of_the_meters/channel`, in which 8 of 100 meters move, ran with `-seed-factor 150`.

| A late total waits after an outage | Seeds that omit meters | Cost |
| --- | --- | --- |
| After two new addresses | 4 | |
| Always, for three of the leader's round times | 1 | The meter's round time, from before the outage, was twice the leader's. |
| Always, for at least 90 s | Not run | A backlog with 1% dead meters drained in 92 s instead of 7, and three tests of recovery times failed. |
| After one new address | 3 | Meters that move together back off together, so none may announce in time. |
| **After one new address, or with over 2% and at least 3 missing** | 0 | A storm that outlasts an outage delays its late totals by up to about 70 s more. |

One or two meters that move remain indistinguishable from dead ones (`TestLateTotalWaitsForOneMeterThatMovedDuringAnOutage`, an expected failure).
