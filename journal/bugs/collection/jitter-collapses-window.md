# Wide jitter with loss kept the window at one request

**Found by** the model that compared scenario runs across releases (K27). With 14% loss, 40 ms of delay and 450 ms of jitter, and no bandwidth limit, 1 of 32 totals was on time, and key setup stalled.

**Cause.** The target round trip was three times the lowest. Nine of ten answers of the idle link exceeded that, so the window fell to its minimum, and the link counted as congested.

**Fix.** `congestion.Jitter` keeps the lowest mean of 16 consecutive requests. If that mean would itself count as queueing, the target is twice the mean. Heartbeats carry it to the next leader.

| Tried | Result |
| --- | --- |
| Batches in the order of the answers | The first answers to a burst are the fastest, and gave 965 ms for a mean of 2,650. The window collapsed again. |
| Any batch counts | A mesh that is congested from its first sample passed for jitter: 2 of 8 first intervals of `multihop-50` passed, against 8. |
| **Batches in the order of the requests. Two must have a standard deviation of at most half their mean, and a sample below two thirds of it** | `multihop-50` is as before. |

Jitter with a longer tail than that is still taken for a queue.

**Cost.** One optional field in the status between replicas. On such a link with a bandwidth limit, the queue may hold up to two mean round trips.

**Tests.** `TestWindowFillsALossyLinkWhoseMeanIsFarAboveItsBase` and `TestDelaysOfACongestedLinkAreNoJitter` in `internal/fog/congestion`; `TestRadio/wide-jitter`.
