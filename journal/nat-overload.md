# Overload behind a NAT

## Problem

700 meters on one border router of 150 kbit/s need twice the time that the deadline leaves. With intervals of 5 minutes such a mesh published nothing, ever.
With 15 minutes and 0.5% of the readings missing, its totals mostly took 1,000 to 1,400 s. Two rounds of [backoff rules](load-behind-a-nat.md) had not changed that.

The limit is about 5.5 unpaced reports per second, so 130 s for the reports, and 30 s for the holders' polls and shares. One seed's first interval, before:

| Time (s) | Reports in | Attempts per second | What the link did |
| --- | --- | --- | --- |
| 0 to 112 | 12% | 20 to 90 | Collapsed by the first attempts and the quick retries |
| 112 to 330 | 20% | 3 to 20 | Still collapsed. It needs 30 s without new frames, and independent backoffs never gave it those. |
| 330 to 485 | 100% | 5, falling to under 1 | Working, and then idle while the last meters waited |
| 485 to 520 | | | Shares, as the holders returned one by one |

## The missing inputs

| Who lacked what | Effect | Now |
| --- | --- | --- |
| A meter, when the others are silent | No collapse ended before the backoffs had outgrown it. | All compute the same [runs and pauses](../docs/protocol.md#retry-runs) from the close. This is a sawtooth backoff: each run doubles, and its windows shrink. |
| A meter, that the deadline is lost | With a spread of 160 s it still retried every 9 s toward 103 s, and polled for its outcome from 126 s on, in the middle of the first attempts. | One bit of the ack says so. The next receipt carries the outcome. |
| The leader, the rate of reports | It took the window's rate, which also counts acks and polls. That rose from 8 to 14 per second, and the spread fell back to 60 s. | The spread follows the arrivals of reports. |
| The leader, when a missing meter has retried | It guessed from the delays that others had stated, and waited for up to two intervals. | It knows the runs, and seals after one that ended quietly. |
| The next leader, the spread | Each failover collapsed the mesh again. | It is in the heartbeat. |

The bits are in the ack's `leader` byte, and not in a longer ack. Firmware that is rolled back would reject every longer ack until the center had its new capabilities, but it only ignores an unknown `leader`.
The formula for the extended spread, with its factors for two kinds of link, is gone. The older backoff remains for small neighborhoods, for single channels, and for short intervals.

## What each step gained

The steps were added in this order, with 4 to 12 seeds each. *Keeps up* means that the last totals of 8 intervals of 5 minutes are published.

| Step | First interval at 15 minutes (s) | Keeps up at 5 minutes |
| --- | --- | --- |
| Before | 510 to 610 | Never |
| Runs and pauses | 316 to 334 | 0 of 4 |
| No polls for outcomes, and a longer spread after the link's first interval | 299 to 321 | 1 of 6 |
| The spread from the rate of reports, and older reports in the same datagram | 299 to 543 | 3 of 6 |
| The `overloaded` bit, and even positions in a window | | 11 of 12, but with missing readings 0 of 4 |
| The seal and the holders' polls by the runs, and the handover | 303 to 305 | 6 of 6, also with missing readings and a storm |
| A second window of a third, not a quarter | | A failed replica no longer collapsed it in 12 of 12. |

## Other causes that timelines showed

| Symptom | Cause | Fix, and its gain alone |
| --- | --- | --- |
| `nat-mesh` passed 90%, and always its last total was late. | 48 of that neighborhood's 64 holders are behind one border router, which got 15 share requests per second. | At most 6 per second for a neighborhood: 100% on the same 24 seeds. The slack moved the seal from 103 to 107 s, which left out 5 meters in place of 11. |
| During a center outage a full cell carried 45 manifest requests per second, and for 70 s no reply. | Replies waited for the window, and their meters retried. | Behind a NAT a manifest is sent like an ack. Alone it gained nothing measurable. |
| After that outage the next total took 410 to 530 s. | Every meter asked for its manifest with its reading, within 30 s. | It asks at its send time: 220 to 260 s. |
| 30 holders on 50 kbit/s stayed collapsed. | The leader's echoes caused 1 answer per second, of 2.8 that the mesh carries. | Fewer echoes while other datagrams arrive: 20 failures in place of 37, in 468 runs of the worst plans. |
| A congested cell missed its deadline by under a second. | At the seal its window fell from 136 to 38, because no request had proven it. | It keeps half of what the link has held: the slowest of 4 seeds took 115 s in place of 121. |
| A total of an overloaded channel was sealed without 3% of its meters. | The quick retries had ended at 95 s, so at the seal nothing was arriving. | It is postponed if 2% are missing, and as many came at the end of those retries. |
| A lone leader left out a meter in 1 to 3% of the seeds. | The meter counted three empty manifests from two replicas, after one lost request to the third. | It counts replicas: 0 of 60. |
| Without a NAT, 500 meters passed 85%, where the release passed 96%. | The acks that end a collapse prolonged one that no retry sustained. | They wait until 60 s unless a meter has retried: 94 to 98%. |
| `multihop-overload` then collapsed a second time, and took 840 s. | Meters retried reports that they had just been asked for. | Such a meter waits for half an interval: 440 to 510 s, as before. |

## What failed

- **Runs on a single channel.** It does not collapse, so the pauses only idled it, and a run that just failed left its last meters to one of twice the length: 750 s, against about 600.
- **Sending each receipt three times** while the channel loses echoes took 900 to 1,020 s.
- **One quick retry** before the windows of an overloaded link gained nothing that 4 seeds of each link could show.
- **A seal at the end of any run** left out up to 5% of the meters, because the short windows of an overloaded run lose most attempts. The run must also end quietly.
- **Pacing the shares of small neighborhoods** on 50 kbit/s: 35 failures in place of 37.
- **Postponing a total from 0.5% missing meters on** made 4 more of 8 fresh seeds of the congested cell late, because 0.5% of its meters have no reading. Four tuning seeds had not shown that.
- I first took the backoff for the whole problem. It was a third: the polls for outcomes and the waits for dark meters each kept the mesh behind on their own.

## Costs

- A mild collapse ends later, because the first run is sized for 700 meters: 300 meters that all send within 30 s take 290 s in place of 240. A meter cannot tell the two cases apart.
- On an overloaded link an outcome reaches its meter one interval later.
- Once the overload has ended, the spread needs up to eight intervals to return to 60 s. A meter that was dark meanwhile keeps its late send time, and misses one total.

## Further attempts at the goodput

`channel-overload-nat` suddenly has twice the load that its channel carries. Its goodput counts until the last total, for a target of 70% of the best. Each row has 12 seeds from 700004, and none left out a meter.

| Variant | Goodput: lowest, median, highest |
| --- | --- |
| **Unchanged** | 35%, 40%, 42% |
| An overdue backoff of an eighth of the age, in place of a quarter | 30%, 33%, 41% |
| Holders of a total below its floor stay away for up to 255 s, in place of one round | 29%, 40%, 44% |

Four other seeds had 28 to 42%, and `multihop-overload` had 53 to 58%.

**The bound.** In one seed the channel was saturated until 330 s, and had then brought 93% of the reports. A goodput of 70% needs the last total by that time. Up to 105 s, about two thirds of the receipts met a full queue, so their meters sent again.
The other 7% took until 570 s, and the last meter longer, because each waited out its backoff on a link with room. A shorter backoff lengthens the first part by more than it shortens the second.
No meter can know which part it is in, and the leader reaches none that has not just sent. Sealing without the last ones would raise the figure, and leave out live meters.

## A meter that is dark at the end of an overload

It keeps its late send time. In `TestMeterThatWasDarkAtTheEndOfAnOverloadIsNotLeftOut`, 8 or 9 of 10 such meters miss one total if they return at its close, in each of three seeds. In one seed in which they returned a minute earlier, after fewer intervals, none did.

The leader cannot reach such a meter, and waiting for it would make every total with a dead meter late. So we let a meter with four unanswered readings move its send time into the burst, and give up the timetable.
That includes all ten. But a meter cannot tell its own outage from that of the link, after which all of them do so. With 700 meters on one border router, and an hour without the link that ends at a close (two seeds):

| Variant | Totals of that close (s) | Of the next (s) | Live meters left out |
| --- | --- | --- | --- |
| **The send time stays** | 748 to 796 | 359 to 389 | 0 |
| It expires | 2,293 to 3,380 | 841 to 2,322 | 27 |

The expiry leaves out more meters than it saves, so the bug stays open.

## Today's meters with the servers of `20d2da5b`

The simulator was built to start that release for its center and fog nodes. On real processes `links/nat.yaml`, `links/relays.yaml` and `scale/single-channel.yaml`, each with a storm and a killed leader, had every total on time with every live meter.
On the relayed mesh only 487 of 1,000 meters had their final ack 194 s after the close, where all of the release's own meters had. That was not traced.

## What stands in the way

- **A sudden overload** wastes the time until the meters can know of it. Without a NAT that is 65 s, and the reports and shares then need 300 s at the best rate, so 72% of the best goodput is the limit. A window of one request reaches three quarters of that rate.
  Behind a NAT, a shared queue drops two thirds of the receipts for 110 s, and the last four meters take as long again as the first 1,996.
- **A center that returns in the last 90 s before a close** makes every meter need two exchanges in that interval. On a cell that one exchange each fills for 60 s, that total cannot be on time.
- **`key-setup-fills-slow-mesh`.** Its worst plans change their rosters every interval, and their intervals leave an idle period of 27 s, into which 40 holders' downloads are confined.
- **Key setup on a channel** sends 1.8 sync requests for each reply, because a reply waits for the window longer than its meter's timeout, and a quarter of the replies meet a full queue. No change was tried.
- **Relays behind a NAT** were not built. Without a NAT they raise the capacity from 500 meters to 4,000.
