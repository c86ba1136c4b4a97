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
timing. At 28 s of the 30 s burst, 10% go dark for good, and the fog fault strikes. Included readings, for the same three seeds:

| Fault | Views (`cd17f01`) | Acks after the freeze |
| --- | --- | --- |
| Leader killed | 3,972, 3,979, 3,973 | 3,962, 3,975, 3,964 |
| Leader paused for 30 s | 3,970, 3,979, 3,972 | 3,962, 3,976, 3,964 |
| All three killed for 5 s | 3,972, 3,979, 3,973 | 3,964, 3,975, 3,967 |

Every total was published. Views lost 1 to 3 readings in a run, all sent in the last 160 ms before the fault. Version 2 lost 4 to 11 (at most 0.28%), most of them sent in the
last 540 ms, because it replicates less often. In five of nine runs it also lost a few that were sent within 210 ms of the close, which a run without the fog fault includes. We have not found why.

## Decision

Acks after the freeze.
