# Holders' polls kept a slow mesh behind a NAT collapsed

**Found by** fresh seeds of `TestSeeds` (K1): totals were late, or lacked live meters, long after an outage had ended. In each, 30 or 40 meters that are all holders share a multi-hop mesh of 50 kbit/s.

**Can the link carry it?** Yes. In the traces it delivers about 3 exchanges per second, and an interval of 30 meters needs 90: a report, a share and an ack for each.
Their polls, one each per 20 s, take another 1.5 per second for as long as any total waits. A backlog adds the rest, queues grow beyond the meters' timeout of 3 s, and every poll is then sent about three times.
In that state some meters got no reply for five minutes.

**Cause.** Every timer of a meter follows `round_time`, which counted only the reports. It stayed at 10 to 26 s during the collapse, so meters took the link for idle. That is right for 500 meters with 64 holders, and wrong for small neighborhoods.

**Fix.** If the link has queued, and six polls of each holder outnumber the reports, `round_time` is the time for those polls. Holders are told to poll so that they take a third of the link. On a link near its capacity, a lost poll is repeated after up to 30 s.

| Change | Failing of 100 random seeds with that link | Of 20 outages at the default timing, with 50 and 64 meters |
| --- | --- | --- |
| None | 41 | 10 of 10 each |
| Only rules in the meter: no poll during a retry, no keepalive with a backlog, slow repeats | 14 | |
| `round_time` for three polls | 23 | |
| For six | 7 | 11, 18 |
| For nine, twelve (200 seeds). Acks then come too late. | 7, 13 | |
| For six, and polls take at most a half, a third, a quarter of the link | | 3, 10; 0, 4; 1, 2 |
| For six, and slow repeats | | 0, 17 |
| **For six, a third of the link, and slow repeats** (200 seeds) | **4** | **0, 0** |

Six earlier attempts had each removed one kind of datagram, and left 27 to 43 failing seeds in place of 39, or 14 together: urgent sync replies in the first epoch; holders that stay away while a newer total is collected; no poll during a retry; no poll for an old ack; a backoff that always doubles; no keepalive with a backlog.

**Cost.** On such a link a holder polls as rarely as once a minute, so a total waits up to that long for its shares, and no keepalive shortens a failover.

Of the 8,000 seeds from 7300000, 22 failed before and 8 afterwards, of which 19 and 3 have that link.

**Still open** (`key-setup-fills-slow-mesh`). In most of the remaining seeds that were traced, a key setup had not ended when the faults did. Each reading restarts the backoff of a sync, behind a NAT its first 24 requests are at most 21 s apart, and those requests alone fill the mesh.
Seeds 7309286 and 7317295 fail without a NAT; the second was traced, and is a change of scheme on the same mesh.
Seeds 8202240 and 8202430 failed at `57cd58f`: the three missing meters that were traced were still fetching their roster. Both pass at `c76e44e`, which is no evidence of a fix.

A first key setup now keeps its backoff behind a NAT too. Of the first 100 seeds from 8100000 with such a link and at least 40 meters, 36 failed before and 13 afterwards. With the short delay for six requests 20 failed, and 14 with urgent sync replies as well.
400 meters on a channel of 50 kbit/s take 14 minutes instead of 20, and a lossy link as long as before. `TestKeySetupBehindANATTakesAtMostTwiceItsAirtime` has that channel, with a limit of 18 minutes.

One cause without a NAT was that [requests starved the sync replies](requests-starve-sync-replies.md). Three further attempts, each on top of that fix, gained nothing beyond chance, and were not kept.
The seeds are the first 150 from 8300000 with 40 meters on one collector of 50 kbit/s.

| Change | Failing seeds |
| --- | --- |
| None | 28 |
| That fix | 20 |
| A meter repeats a sync request only after six round times | 22 |
| A manifest needs no window | 21 |
| Samples of the meters' clocks take at most a tenth of a full link | 19 |

In most of the 16 failures whose traffic was counted, sync requests, retries and polls still exceeded what the mesh delivers, and few sync replies passed the window.

**Tests.** `TestHoldersPollsDelayNoTotalAfterAnOutage` in `internal/verify/simtest`, whose outage failed in 16 of 20 seeds without the fix. It replaces seven random seeds, which any change of timing redraws. `TestKeySetupOnASlowMeshDelaysNoTotal` is expected to fail.
