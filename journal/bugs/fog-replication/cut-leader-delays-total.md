# A leader that lost its meter link added over 3 s

**Found by** the independent history check (K14: 3.05 to 3.4 s in `failover-burst`). The model that fixed the deadlines then swept nine faults over eleven instants in the deterministic simulation.

| Fault | Added | Cause | Fix | Now |
| --- | --- | --- | --- | --- |
| Cut from the meters in the burst | 4.0 s | Nothing is asked then, so the cut was found after the burst. | An echo after each quiet second of the burst | 2.2 s |
| Cut from meters and center at the cutoff | 3.2 s | The end of the outage erased the evidence from before it, so a dark meter was asked four more times. | A meter that was silent before is asked once more. | 2.1 s |
| Cut from the meters behind a NAT | 43 s | Only the successor knew the holders' keepalives. Acks sent meters back to the dead link, and the outage counted as endless. | Followers relay keepalives, and the leader asks through them. Acks name the replica that the meter has reached. An outage begins at the last datagram. | 1.3 s; once 4.9 s |

A keepalive that reached a replica just after it began to lead also made no holder reachable. It now does.

**Cost.** Up to 30 echoes in an interval, on a link without a NAT whose timeout is under 0.5 s and which has never queued. Each keepalive crosses the backhaul once.

The rest, behind a NAT, has [its own entry](../collection/nat-retry-after-failover.md).

**Tests.** `TestLeaderCutFromItsMetersDelaysATotalByAtMostThreeSeconds` in `internal/verify/simtest`, and `TestKeepaliveToTheLeaderMakesAHolderReachable` in `internal/fog/node`.
