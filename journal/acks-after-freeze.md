# Acks after the freeze, instead of views

## Problem

The first protocol acked a report as soon as every member of a view had fsynced it. An ack promises inclusion, so a disk that might have been rolled back made the total
`in_doubt`. A power cut that one of three replicas did not survive stopped a group until an operator acted. Acks also competed with reports for the radio.

## Options

| | Views ([replication.md](replication.md)) | Acks from the center's outcomes |
| --- | --- | --- |
| An ack depends on | A disk of the acking view | No fog disk |
| After a power cut with one replica dead | Pending until `declare-lost` | On time in 16 of 16 seeds at 60 kbit/s |
| One replica of three left | Pending | Published |
| Acks of 2,000 meters at 60 kbit/s | 50 s, during collection | 3 s by multicast, or 50 s in idle time |
| Time until a meter's ack | One round trip | The outcome: 45 s or more |
| An fsync is awaited | By every ack | Only by receipts |
| Fog state machines, lines without tests or diagnosis | 3,670, before lines were wrapped | About 5,700 |

CPU is compared in [fog-cpu.md](fog-cpu.md).

We expected the fog to shrink, and it grew. The parts that replace views did shrink: replication, failure detection and leadership are 720 lines, and the center
lost views, doubts and horizons. But the fog gained a scheduler, requests, multicast, NAT handling, a mesh clock and admission of key setup, none of which it had. What did improve is that the rules are
in seven packages of 110 to 750 lines that do not reach into each other, each with its own tests.

## Receipts

A meter behind a NAT cannot be asked, so it retries until it hears something. It gets a receipt once a majority has fsynced its report. Elsewhere a meter waits to be asked, and a receipt
would add 27 B to 98 for nothing, so it answers only a meter's own retry.

A receipt is safe only if the next leader's merge sees the report. So a follower that has answered one leader's sync refuses the records of any earlier one. The model
([leadership-model.md](leadership-model.md)) found that a restart made it forget that, and it now takes the fence from the center before it handles a message.

The plan had one ack cover several intervals. One ack per interval is simpler, and a meter that misses it asks.

## Readings lost

A report that only a failed leader had is lost if its meter goes dark before it can be asked again. We ran 4,000 meters with one leader, on an ideal radio with default
timing. At 28 s of the second interval's 30 s burst, 10% go dark for good, and the fog fault strikes. Readings that were sent and not included, for the same three seeds:

| Fault | Views (`cd17f01`) | Acks after the freeze |
| --- | --- | --- |
| Leader killed | 5, 1, 3 | 6, 8, 1 |
| Leader paused for 30 s | 5, 0, 3 | 6, 8, 1 |
| All three killed for 5 s | 5, 4, 3 | 6, 8, 1 |
| Oldest lost report | 227 ms | 445 ms |

Every total was published. Both lose only the batch that was not yet stored, which is at most 0.2% here.

In the first interval of a run, version 2 also lost a few reports that were sent within 210 ms of the close. The second interval has none, so the probable cause is the
simulator's clock step, which an idle fog node notices only at the first datagram.

## Decision

Acks after the freeze.
