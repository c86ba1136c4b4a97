# Behind a NAT, a failover added over 3 s

**Found by** a sweep of faults over instants in the deterministic simulation (the rest of K14). The model that fixed the NAT bugs repeated it with nine faults, 14 instants and 8 seeds, which showed the last three rows.

| Fault of the leader | Added | Cause | Now |
| --- | --- | --- | --- |
| A crash, pause or partition before the last report | 3.8 s | Nobody can ask for that report, and its meter retried after 3 to 3.75 s. | 2.6 s |
| Cut from the meters in the burst | 3.5 s, even with the earlier retry | Only the share requests revealed the cut. | 2.6 s |
| Cut from the center too | 4.1 s, likewise | The leader had no reason to call the center. | 2.8 s |
| Cut from the meters after the burst | 8.0 s | The outage counted from the last datagram, and the seal waited 1.5 times as long for retries. | 1.3 s |

**Fix.** The first retry of a report comes after 2.5 s if `round_time` allows. The fog raises `round_time` by what a receipt takes on its backhaul, so a slow one causes no needless retries. An earlier retry could precede the new leader, and the next is 4 to 6 s later.
A fast link behind a NAT gets an echo after a quiet second, until the cutoff.

**Cost.** Up to 45 echoes in an interval, on a link whose timeout is under 0.5 s. With a slow backhaul, polls for acks after the deadline are spread over up to 12 s more than before. Earlier firmware keeps the later retry.

`scenarios/scale/cellular.yaml` had once added 14.7 s, for its limit of 10. That was not reproduced: one run just before this fix added 5.8 s, and 24 deterministic runs of a smaller copy at most 8.7 s.

**Tests.** `TestFailoverBehindANATDelaysTheLastReportByAtMostThreeSeconds` and `TestLeaderCutFromItsMetersDelaysATotalByAtMostThreeSeconds` in `internal/verify/simtest`. The first failed without the earlier retry, and the second without the echoes.
