# Multicast or unicast requests

## Problem

A unicast request costs 187 B on the air, nearly as much as the 217 B report that it asks for. A multicast datagram is flooded through the mesh;
the model charges ten times its size, about 3,000 B with its signature. So it pays from 16 meters on.

## Measurement

Deterministic simulation, 2,000 meters, 5% loss, an 8% storm and a leader fault; mean airtime from the close to the last outcome.

| | Multicast at 60 kbit/s, 60 seeds | Unicast at 100 kbit/s, 4 seeds |
| --- | --- | --- |
| Reports | 60.2 s, 452 KB | 34.2 s, 428 KB |
| Requests | 9.8 s, 74 KB | 42.7 s, 534 KB |
| Share exchanges | 12.5 s, 94 KB | 7.2 s, 90 KB |
| Slowest total of the median seed | 104 s | 106 s |

Multicast is worth 40 kbit/s. Acks are a further 26 KB by multicast (two copies) against 344 KB, in idle time.

## What went wrong

- **Queues drop long datagrams.** The mesh queues 1 s. At 30 kbit/s a request takes 0.7 s, and met the last answers of the previous batch:
  7.0 of 23.8 s of requests were dropped, and each loss idled a whole batch. Now a long one waits for 1 s of silence, consecutive ones are
  spaced, and a batch that stays nearly silent is cancelled after 1.5 timeouts. At first a single stray report defeated that cancellation.
- **Choosing by cost alone excluded meters.** The last few missing meters were always asked by unicast. After a reboot of all meters half of the
  stored addresses were stale, and 1 of 12 seeds passed. Now a meter that ignores one mode is next asked in the other.
- **Two batches per neighborhood made two series of retries,** each with its own requests. A retry now waits until no multicast batch is in flight.

## Authentication

A key shared by a neighborhood would let any meter forge requests and acks. So the fog node signs (64 B, a fifth of the datagram's cost), with a key that the
center puts in the route. A meter verifies only datagrams that list it.

The plan had each request name the mesh's fencing number. It carries the sender's incarnation and a counter instead. That stops replays
without comparing numbers across replicas, and lets a follower sign as the leader's gateway. A replaced leader that still sends only costs a relay,
and it stops once it reaches neither the center nor a majority.

## Decision

Both, chosen per batch by cost. Unicast is needed anyway, for networks without multicast and for meters whose multicast is broken.
