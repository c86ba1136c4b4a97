# Totals that still miss on slow links

**Found by** the radio cases and fresh seeds of the deterministic simulation (K1, K8). These bugs are open. `TestKnownFailingRadioCases` is expected to fail. [Holders' polls](bug-nat-polls-after-outage.md) have their own entry.

## Meters that go dark during a collection, and unannounced addresses

**Cause.** On a multi-hop mesh without relays, a meter replaces a dead parent soon only after its own datagram has failed, and it sends one. If the parent dies later, the meter has no route for 44 to 423 s.
A meter with an unnoticed new address is in the same state. Neither can tell that from its report having arrived.

**Tried.** A second send by each meter that has not been asked after the burst and 1 to 1.8 round times. It costs the ordinary storm more than it gains. Totals passing, of 20 seeds:

| Second send | `multihop-dark-after-report` | `multihop-hidden-addresses` | `multihop-150` | `multihop-50` |
| --- | --- | --- | --- | --- |
| None | 5 | 0 | 20 | 19 |
| Retried until its ack, three timings | 5 to 6 | 0 | 2 to 10 | 2 to 6 |
| Once, two timings | 7 to 9 | 0 | 15 | 8 to 11 |

## Readings without an ack

In the two seeds that were traced, a relay had missed a total, so only its own poll brings the `too_late`. It delays that poll by up to 15 minutes, which is longer than the check waits. No change was tried.
