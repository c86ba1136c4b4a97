# One unasked report, or requests alone

## Problem

Only requests are under the fog's control. The model of a multi-hop mesh at 150 kbit/s delivers about 8.5 unasked datagrams per second, and about 1 per second
once it is offered more. 400 meters in a burst of 30 s offer 13. So it looked right to send nothing unasked.

## Measurement

Totals on time with 99.5% of their live meters, 12 seeds, with 8% dark and a leader failure ([experiments/requestsalone](../experiments/requestsalone/README.md)).

| Link | One unasked send | Requests alone |
| --- | --- | --- |
| Multi-hop, 150 kbit/s, 400 meters | 12 of 12 | 0 of 12 |
| Multi-hop, 50 kbit/s, 150 meters | 12 of 12 | 8 of 12 |
| One channel, 100 kbit/s, 2,000 meters | 48 of 48, median 97 s | 48 of 48, median 108 s |
| Fast, with 12% loss | 48 of 48 | 42 of 48 |
| Fast | 48 of 48 | 48 of 48 |

A meter replaces a dead parent only after its own datagram has failed, and a request cannot reach it until then. The unasked report starts that repair, even when it is lost.

## Variants on the way

On 400 meters at 150 kbit/s, with the code of the time, and samples of 40 seeds or fewer:

| Variant | Totals passing |
| --- | --- |
| Retries with a backoff of at most 30 s | 0%: the mesh never leaves its collapse |
| Requests, and an unasked send 35 to 55 s after the close if none has come | 17 to 60% |
| The same, with one-way notices that tell a meter not to send | 37 to 70%, and 70% without the notices |
| Unasked sends spread over 1 to 45 s | 87 to 92% |
| Over 1 to 38 s | 97.5% |
| As soon as the reading exists | 95 to 100% |

Sending at once also won on the single channel (100% against 84%), and with its queue of 10 s (87% against 22%). A link that cannot carry the burst drops most of it either way,
and it is better to have that over early.

## Decision

One unasked send. The fog spreads it only if the link has three times the capacity for it. Behind a NAT it is always spread, and retried, because the fog cannot ask.

## What else is unasked

Every other datagram that a meter sends by itself collapsed the mesh in some case, since a whole mesh has the same reason at the same time:

- After a four-hour outage, 1,000 meters confirmed their roster at each close, and retried their oldest report at 5.6 per second. The first totals after the outage took up to 37 minutes.
- After a restart of all meters, each synced and each holder polled.
- All holders polled at their first reading. On real processes, 2,000 meters with relays published 1 of 8 totals, and 8 of 8 without those polls.

These now share one delay, `getFallbackSpread`, which is 0 on a link with spare capacity. The fog's own request confirms a roster, so most of them are never sent.
