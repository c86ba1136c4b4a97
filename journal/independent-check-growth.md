# Independent history check after the fog's restructuring

The fog was split into components, its collection changed, and meters got a label gate. A reader who wrote none of it recorded what clients sent and received while nodes failed under load.
The harness shares no code with the product. It runs plain `center`, `fog` and `meter run` processes behind a UDP proxy with loss, duplicates and three kinds of NAT, polls every center node, and follows the feed and the export.
Its checker is unchanged. Its source now stamps late lines with `closed_at_s`, and all lines in two thirds of the seeds.

**No run had a wrong sum, a changed outcome, a false ack, a total below the floor or a bad signature.** One lost five totals, and that cause is fixed.

## Promises

| Promise | Result |
| --- | --- |
| A total is the sum of its listed meters, each once. It is signed, follows its close, and never changes. | Held |
| An acked reading is in its total, and a receipt survives a minority of the disks. | Held |
| Nothing is published below 5 meters or 90%. A meter sends one report and one share response for an interval. | Held |
| With a majority of the replicas, a total is published or withheld by its deadline, with every healthy meter. | Finds 4 and 5, and the flags below |
| One failed fog node adds at most 3 s. | Finds 2 and 3, in virtual time |
| No total is lost while its readings exist. | Find 1 |
| No node calls a final total pending. The feed and the export have each outcome once, in one order. | Held |
| Roll-ups, paging, the overdue list, meter lookups and `verify` agree with the totals. | Held, but for one transient state |
| Nodes survive kills, pauses and old or empty disks, and both releases work together during an upgrade. | Held |

## Counts

| Build | Runs | Published totals | Judged for freshness | Readings | Acks | API requests | Faults |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `797b722d` | 12 | 1,360 | 559 | 30,232 | 29,383 | 31,408 | 413 |
| An upgrade from the release to `797b722d` | 5 | 623 | 371 | 13,595 | 13,311 | 13,553 | 212 |
| `c2a573b1` | 7 | 821 | 363 | 15,200 | 14,661 | 19,298 | 217 |
| An upgrade to `c2a573b1` | 2 | 229 | 119 | 4,894 | 4,740 | 5,290 | 121 |
| `59f07b7f` | 3 | 338 | 175 | 5,881 | 5,755 | 7,934 | 75 |
| `7cd789ed`, with faults for 60 s instead of 130 | 4 | 248 | 131 | 4,548 | 4,376 | 5,984 | 57 |
| Sum | 33 | 3,619 | 1,718 | 74,350 | 72,226 | 83,467 | 1,095 |

Faults are kills with kept, old or empty disks, pauses, one-way and partial partitions, and dark, paused or rebooted meters, beside roster and mesh changes.
The checker judged freshness only where the servers had a majority and the meters' processes answered in time. Its self-test detected all 27 alterations of a record.

The three scripts that showed bugs of the release pass, once each at `797b722d`: a mesh that loses all replicas, `mesh set --nat`, and the removal of an old replica.

## Finds

| | Trigger | Effect | State |
| --- | --- | --- | --- |
| 1 | A punctual source writes lines without `closed_at_s`, and the meters' processes are paused for eight intervals (seed 201000). | Each queued line was refused as late, and five totals were lost. | Fixed. The seed passes at `c2a573b1`. |
| 2 | A leader is killed just before the cutoff, restarts within 0.9 s, and wins its mesh back. | It lacks the followers' evidence of dark meters, and needs four timeouts for it: 2.7 to 3.2 s added. | Fixed: a follower replaces it. `fog-disks` and `fog-disks-at-cutoff` now add at most 0.4 s in 12 seeds. |
| 3 | A leader loses its meters at the freeze, and the one echo through the next gateway is lost. | 5 of 32 seeds added 2.6 to 3.01 s. | Fixed: an idle link gets two echoes. The worst of 32 seeds is 2.2 s. `TestOneLostEchoDoesNotDelayTheChangeOfAGateway` fails without it. |
| 4 | 72 of a collector's 84 meters are dark, and two of five replicas fail at the close (seed 201001). | The new leader's smallest window went to the dark neighborhood, in the order of its slots. The healthy one was published at 134 of 120 s. | Open. 33 similar runs in virtual time added at most 18 s, so it has no test. Asking the meters of a total without any report last would probably bound it. |
| 5 | A multi-hop mesh whose link is first limited after key setup, in its first interval and without a fault. | See the next table. | Open at that build. No total was lost or wrong. |

The two mesh scenarios ran with real processes at `1a4ab75b`, as given and with two variations each of the seed and the faults. The release had published none of the first one's totals, and none after the second one's restart.

| Scenario | Published | Live meters included | First interval, without a fault | Verdict |
| --- | --- | --- | --- | --- |
| 1,500 meters behind a NAT, with a storm and a crash | 6 of 6 in each run | 99.97, 99.86 and 99.45% | 436 to 485 s | All three miss the deadline, by up to 12 s in the second interval. |
| 1,800 meters with relays, all restarted during a collection | 6 of 6 in each run | 100% | On time, and up to 130 and 167 s | The given one passes. Totals of the restart took up to 235 s. |

## Other flags

| Flag | Seeds | Verdict |
| --- | --- | --- |
| A total 7% late | 212000 | The center lost its leader to a partition, and had a stable one after 2.8 s, of a deadline of 4 s. An election does not scale with the timing. |
| A healthy meter is missing from one total | 203000, 212001 | It had been dark since before its key setup, and had just returned. The release's check had the same flag. |
| `withheld`, `pending`, and `withheld` with a lower count | 212001 | Two leaders alternated after a pause of all replicas. No row was final. The release's check had the same flag. |
| A meter has no final ack for nine totals | 202002 | It was getting the acks of its backlog, newest first, shortly before the run's end. Not traced further. |
| A meter drops readings of final totals | 201000 | It was dark while the fog dropped their epoch, which is documented. |

## Not tested

A restore, `upgrade finalize`, wrong clocks, faulty meters, outages of over 672 intervals, the loss of unsynced writes (disks were on tmpfs), and a delay on the backhaul. The random runs had up to about 100 meters, intervals of 3 to 7 s and no relays.
The collection changed again after `7cd789ed`. Only two runs used `paillier`, on cores too busy to judge most of their freshness. We did not run the flagged seeds on the release. A client's history cannot show what a server could decrypt.
