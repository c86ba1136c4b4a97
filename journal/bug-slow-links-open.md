# Totals that still miss on slow links

**Found by** the radio cases and fresh seeds of the deterministic simulation (K1, K8). These bugs are open. `TestKnownFailingRadioCases` and `TestHoldersPollsDelayNoTotalAfterAnOutage` are expected to fail.

## Meters that go dark during a collection, and unannounced addresses

**Cause.** On a multi-hop mesh without relays, a meter replaces a dead parent soon only after its own datagram has failed, and it sends one. If the parent dies later, the meter has no route for 44 to 423 s.
A meter with an unnoticed new address is in the same state. Neither can tell that from its report having arrived.

**Tried.** A second send by each meter that has not been asked after the burst and 1 to 1.8 round times. It costs the ordinary storm more than it gains. Totals passing, of 20 seeds:

| Second send | `multihop-dark-after-report` | `multihop-hidden-addresses` | `multihop-150` | `multihop-50` |
| --- | --- | --- | --- | --- |
| None | 5 | 0 | 20 | 19 |
| Retried until its ack, three timings | 5 to 6 | 0 | 2 to 10 | 2 to 6 |
| Once, two timings | 7 to 9 | 0 | 15 | 8 to 11 |

## Holders' polls after an outage, behind a NAT at 50 kbit/s

**Cause.** In these seeds all 30 meters are holders. Their polls, keepalives and retries offer more than the mesh carries, and about a third of the polls get a reply.

**Tried,** on 300 seeds with that link, of which 39 failed. No variant ended the collapse, and none was kept.

| Change | Failing seeds |
| --- | --- |
| Sync replies of the first epoch are urgent | 43 |
| Holders stay away while a newer total is collected | 36 |
| No poll while a report is retried; no poll for an old ack while a holder polls | 35; 33 |
| A poll's backoff doubles even near the deadline; no keepalive with a backlog | 27; 27 |
| All but the first | 14 |

## Readings without an ack

In the two seeds that were traced, a relay had missed a total, so only its own poll brings the `too_late`. It delays that poll by up to 15 minutes, which is longer than the check waits. No change was tried.
