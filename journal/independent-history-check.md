# Independent history check

## Problem

The simulator's checker and scenarios were written with the system, and share its types and its blind spots. All of
them passed. `internal/verify/audit` is a second checker, written from the documented formats without reading the first, and
`scenarios/audit` is a second set of faults.

The simulator's record has two reads of each outcome: the first, and one from each center node at the end. A node that
answers `pending` for a moment after a rollback would not appear in it. So the auditor also queries every center node
every 150 ms, follows the feed on each, and carries one more cursor from node to node in pages of two. It verifies
signatures from the table in `docs/api.md`.

## Results

| Run | Code | Clusters | Safety violations | Other violations |
| --- | --- | --- | --- | --- |
| 1 | d20006a | 14 | 0 | 49 totals over the 3 s failover target; 4 withheld by an outage |
| 2 | 2aae900 | 16 | 0 | 3 totals over the target |
| 3 | 4b3f058 | 16 | 0 | 0 |
| 4, `-seed-offset 1000` | 4b3f058 | 6 | 0 | 0 |

Run 3 covered 1,260 outcomes (444 exactly at the privacy floor, 200 during a majority outage), 131,134 acks, 29,573
queries, 886,267 rereads of a final outcome and 5,873 feed rows. The 13 figures of `summary.json` that follow from the
record were equal to the recomputed ones in every run. With 8 clusters at once a run took 4 minutes and 21 to 28
core-minutes on a shared 32-core machine, so the default is 6.

No scenario's faults or limits changed after a failure, with one exception: `churn.yaml` first swapped 3 of 80 meters,
which the 5% cap refuses as input, and now swaps 2. `withholding.yaml` was added before run 2.

## One failed fog node cost up to 8 s

The existing tests missed this for two reasons. Those with real processes shorten the cutoff, and the radio timeout
with it. The one with a 45 s cutoff had a dark meter, so the wait for the cutoff hid the meters' retries, and it never
cut the meter link alone. Added latency with the default timing and an ideal radio, on real processes:

| The leader | Before | Cause | Change |
| --- | --- | --- | --- |
| Dies, pauses or is cut off in the burst, and no meter is missing | 3.0-3.6 s | The last meter's first attempt is lost, and it retries after 3 to 3.4 s. | The first retry follows after 2.25 to 2.4 s. |
| Loses its meter link at the cutoff | 3.1-3.3 s | The first round of share requests waits 3 s. | It waits 2.25 s if no holder has answered. |
| Loses its meter link and then receives relayed reports, or is replaced | 5.2-6.4 s | Share requests use each holder's stored gateway, which is the dead link. | A suspect gateway is skipped. |
| Loses its meter and center links | Up to 8.2 s, and 4.6 s after the changes above | The center's 2 s timeout begins only after the radio's has ended. | A silent meter link or a slow recovery triggers one poll of the center. |

The maximum over 14 kinds of fault, 3 positions in the group and 5 fault times is now 2.5 s.

The earlier retry has a cost when the round trip is near 2 s. With 3,000 meters, 0.2 to 1 s each way and 2% loss, in one
run each, report traffic went from 257,670 to 258,732 bytes (+0.4%), and the ack p99 from 5.4 to 4.5 s. A radio whose
round trip exceeds 2.25 s would send every report twice; a timeout that adapts to the measured round trip was not tried.
`experiments/hedging` prints the same rows for 12 spares. The additional polls were not measured at fleet scale.

One case remains by reasoning: both links fail while the node is already silent, and the only outstanding report is the
last. Covering it needs continuous polling of the center during every collection.

## A flapping meter link withheld totals

A link counted as down after three radio timeouts of silence, and any reply reset the count. A link that was down 85% of
the time could therefore count as always in service. Totals withheld out of 10 seeds, in virtual time with the default
cutoff, when all replicas flap until the deadline and 2 of 20 meters are dark:

| Down / period, s | 2 / 2.5 | 4 / 5 | 5 / 6.5 | 6 / 7.5 | 7 / 8 | 7 / 8.5 | 8 / 9 | 8.5 / 10 | 12 / 15 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 2 | 3 | 7 | 0 | 0 | 2 | 0 | 2 | 0 |
| With the failover changes alone | 6 | 3 | 7 | 8 | 2 | 4 | 0 | 2 | 0 |
| Silences over 6 s subtracted from the service time | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |

Declaring the link down sooner was rejected without a trial: that restarts the collection window, so each false alarm on
a lossy radio would make a true dropout miss its deadline. A subtraction costs a false alarm only a few of the 34 s that
the window may lack.

Two mistakes were made on the way. The first regression test passed without the fix, because two spare meters absorbed
the loss; it needs a neighborhood exactly at the floor. And the first fix subtracted the leader's silences even when the
other replicas heard the meters, so one flapping node made a justified `withheld` late. Heartbeats now carry
`meter_link_unstable`, and nothing is subtracted while a majority is stable.

## A test that passed by timing

The earlier retry made `TestBacklogDrainsNewestFirstOutsideCollectionTime` fail. A meter that was dark has encrypted only
its two oldest readings, and whether their retry or the sync comes first is a race between two jittered timers. The test
now compares with the three exact orders that the rule permits.

## Repeats

With `-seed-offset 200` on `eb8ebbd`, one total of `failover-burst` had 3.2 s added, with both schemes. Its leader lost the
meters and the center together while one report was outstanding, and found out in sequence. A leader now polls the center
every 0.5 s while 8 or fewer reports are missing before the cutoff. On `77d63d3`, all 16 runs pass with that offset and all
16 with offset 0, and the slowest failover is 2.7 s. The cost of those polls was not measured at fleet scale.

With `-seed-offset 700` on `6b21625`, all 16 runs pass at the first attempt, and the slowest failover is 2.8 s.
With `-seed-offset 900` on `0c33439`, all 16 runs pass at the first attempt, and the slowest failover is 2.6 s.

With `-seed-offset 1100`, on 8 cores of a fully loaded machine, 15 of 16 runs passed. In `failover-cutoff` with ElGamal, one total of
126 (n102) had 3,125 ms added, over the 3 s target, and the next slowest 2,662 ms. The cause was not found, and the run was not repeated.

## Protocol version 2

A model that wrote none of the new fog repeated the check. It added eight scenarios (scheduled meshes with and without
multicast, NAT, clock steps, power cuts, leadership races, long outages and faulty meters), read `internal/fog`, and ported
the release's tests of bad input. The sections above describe the fog of version 1.

The last full run (`bc89243`, `-parallel 15 -seed-offset 9000`, 5.6 minutes) had 29 clusters, 1,724 outcomes (718 exactly at
the floor, 344 in an outage), 179,841 acks, 64,017 queries and 8,288 feed rows. No total was wrong, changed, wrongly withheld
or left pending, and the slowest failover took 2.8 s. **Six runs had late outcomes:**

| Runs | Cause |
| --- | --- |
| `churn` with Paillier, and `faulty-meters` with both schemes | CPU starvation: the simulated meters ran 10 to 18 s behind their schedule. With the same seeds and binary, and less load, all three passed. |
| `withholding`, both schemes, one total each, and again in a repeat | **Open.** The leader dies at 112 s (all times here are scaled to the default). Its successor needs three rounds of its own requests. If those end after the deadline, the total is overdue, and `getReturnDeadline` starts 67.5 s again: withheld at 180 s. In virtual time, with a slightly slower radio, 10 of 12 seeds were late. |
| `mesh-unicast`, one total; 3 of 4 runs of that scenario | **Open,** and the cause is not established. With the rate halved, a total below the floor is withheld after 153 to 206 s. At the default timing, in virtual time, 3 of 3 seeds were on time. The radio's 1 s queue is not scaled with the timing, which may be why. |

Both open cases delay only a `withheld`. Letting a successor withhold on inherited evidence should end the first, but
would trade a late outcome for a risk of a wrong one.

The fog's author then took up both:

- **`withholding`.** Restarting the wait only for a leader that begins after the deadline gave 122 s. With inherited absence and
  one request of the successor's own, both schemes pass.
- **`mesh-unicast` still fails.** The guess about the queue was right. Scaled, it holds 5 s in each direction, so answers come after
  their requests have expired. Such answers yield no delay sample, the rate estimate stays at twice the real rate, and the queue
  stays full. Probes expired too, so the link seemed down. Keeping probes for 12 s instead of 6 moved the withholding from 214 s to
  138, 141, 150 and 201 s. The real fix is a delay sample from late answers, which must not mistake a late reading for a queue.

After the last fix, the whole check ran again with `-seed-offset 11000`: 27 of 29 runs passed, with no safety violation. `mesh-unicast`
withheld one total at 154 s. `mesh-multicast` published one complete total at 283 s, in the interval with a degraded radio and a partitioned
leader. It had passed with the same seed one commit earlier, and the cause is not established.

### Faults found and fixed

Each has a test that failed before its fix.

| Fault | Found by | Fix |
| --- | --- | --- |
| A leader that read an outcome before the roster of its epoch acked a report of the old epoch as `included`. | Reading | A final ack needs the current config, and the meter's epoch in force. |
| 100 replayed offsets, old reports or sync requests per second stopped a 60 kbit/s mesh: no freeze in 15 minutes. Each immediate reply booked airtime. | Reading | Replies to possible replays get an eighth of the time. |
| Totals that closed during a first key setup were withheld. A meter without its roster answers unicast but not multicast, and the ignored multicast requests cancelled its refusal. | By accident, in an experiment with too short a setup | They no longer count. |
| Behind a NAT, a center outage withheld a total: a leaving meter's sync needs the center, and its report needed the sync. | `TestSeeds`, seed 5001291, one of 1,500 fresh ones | Such a sync counts as an interruption of service. |
| A total whose reports still arrived steadily was withheld at 112.5 s. This came from the fix for a straggler that made every withholding of its mesh late (124 s). | The two ported tests of arrivals, one for each direction | It waits unless most meters reported without seeming absent. |
| Behind a NAT, one failover after 64 s delayed an outcome to 270 s. | `nat.yaml` | Time as a synced follower counts as service. |
| After the loss of all disks, multicast requests left out the meters without a stored address. 100 meters took 23 minutes. | `long-outages.yaml` | They are asked: under 2 minutes. |

The loss of every disk of a scheduled mesh is still slow, because the meters upload their share offsets unscheduled.
Seconds from the close until the first interval's totals are published, for 2,000 meters at 60 kbit/s, one seed each:

| Change, cumulative | Seconds |
| --- | --- |
| None | Over 2,500 |
| Multicast requests to meters without an address | 1,020 |
| The meter pauses overdue reports until its offsets are stored | 853 |
| Not kept: requests also book the airtime of the upload | 867, and 40 meters that were never heard delayed a calm total by 22 s |

The pause has no test of its own. Some totals of such a recovery are sealed at the floor. On real processes the recovery
takes up to 3.2 deadlines, and the auditor allows 2. That scenario is kept, with its faults unchanged and failing, as
`scenarios/audit/misses/all-disks-lost.yaml`; in `long-outages.yaml` one disk now survives. One more new scenario changed
after it failed: `mesh-unicast.yaml` first cut the rate to a tenth, where the reports alone need twice the deadline.

### Read, and left alone

None of these was reproduced.

- Behind a NAT, any replayed datagram redirects its meter's share requests until the meter's next poll.
- Behind a NAT, a meter that is asked for its offsets and then goes dark never counts as a dropout under that leader.
- Only the four newest frozen totals of a backlog are recovered at once, so four that are stuck hold back older ones.

The checker is more lenient than the brief in two ways. It excuses a late total while the center has no quorum, and it
counts a node with any partition, even from one peer, as unreachable. It does not judge how many live meters are included:
only the scenarios' `expect` does.

### Tests changed since the release

The same model compared the replaced, loosened and deleted tests with their successors. It read those of the fog, the
meter, the ledger scripts, the authority and the simulations as diffs. For the API, the operator's tools, the models and
parts of the privacy tests it saw only removed lines or test names.

| Tests | Verdict |
| --- | --- |
| Ledger `views` and `doubts`, `models/views`, disk markers, ack horizons, `data_lost`, service windows | The mechanism is gone. Each fencing case has a successor in the leadership script. |
| Ledger `expiry`, `restore` and `rosters`, `mistakes.sh`, `all-replicas-at-once.yaml`, both record checkers, simtest's ack check, the store's bit flips | As strict or stricter. |
| `faulty-meters.yaml` | Looser: it also passes if nothing is withheld. `TestCorruptCiphertextCostsATotalOnlyIfItIsWellFormed` fixes both results exactly. |
| The authority's warnings and its high-bit key case | Refusals replace the warning about a third of the members. The roster's test keeps the key case. |
| Roster refusals of 0 members and of an earlier change, `TestNextKeysAreListed...`, `checkAlertMetrics`, the key erasure of a removed meter | They follow intended changes, and the new behavior is tested. |
| Bad datagrams, `FuzzInputs`, congestion, overload, late reports | **Deleted without a successor; restored** in `internal/fog/node`. One case now accepts any time from 120 to 240 s, in place of the removed window. 71,423 fuzz inputs found nothing. |
| The meter's leader hint, its poll after a start, and a dead leader with 15% loss | **Lost; restored.** The last now counts included meters, not arrivals by the cutoff. |
| Recovery | A threshold alone no longer publishes, by design. **Restored:** a wrong holder with one spare, once it is excluded, and one while the spares are dark. |
| Setup budgets of the meter | Raised by 17 to 30%, for epoch keys. |
| simtest: no collapse | **Loosened after a miss,** from 80% of the elapsed time to 80% of the transmitted airtime and 65% of the time. Not restored. |
| simtest: justified withholding | One new allowance: behind a NAT, an overdue report with a receipt may be lost with a majority of the disks, and its total withheld. The release excused this only if all disks of a view were lost. Not restored. |
| simtest: live meters | Any total that is exempt from the deadline may leave out live meters at the last moment. |

## Protocol version 3

A model that wrote none of the new fog, meter or center code repeated the check. Withholding is now provisional, so every
checker needed a second half: a fog that never published anything would otherwise pass by withholding on time.

| Promise, from the brief and the documents | Checked by |
| --- | --- |
| A published total is the sum of its listed meters, each once, and never changes | All three checkers; signatures by the auditor |
| An acked reading is in its total | All three; simtest also for every ack that is sent, and each interval that it covers |
| No total below the floor is disclosed | All three |
| By the deadline a total reads `published` or `withheld`, and `published` if it was ready by the midpoint | All three. `TestSeeds` used to skip the withheld half. |
| No total is lost whose readings are available | All three. No past fault and no receipt excuses one. |
| Nothing is final but `published`, `undecodable` and an expiry after 672 intervals | All three |
| A provisional count is true. The feed, and a client that does not ask, never get one. | simtest; the auditor, in every second query |
| A healthy meter is not left out | simtest's new `inclusion` property |
| Reads are linearizable, and the feed has each outcome once | The auditor |

```sh
go run ./internal/verify/audit/auditor -parallel 12 -seed-offset 100 scenarios/audit/*.yaml   # 7 minutes
cd internal/verify/simtest && go test -run TestSeeds -seed 30000 -seeds 2000                  # 0.2 core-seconds per seed
```

### Results

The first full run (`0c25410`, on a shared machine at a load of 30 to 80) had 35 clusters, 1,867 totals (744 exactly at the floor,
376 in an outage, 222 withheld and then published), 196,390 acks, 100,385 queries and 8,337 feed rows. **No total was wrong,
changed, below the floor or final too soon.** 29 runs passed, and six did not:

| Runs | Violation | Cause |
| --- | --- | --- |
| `churn`, both schemes | 7 and 13 totals unpublished at the end | After a rotation, the sync replies of two neighborhoods wait behind other traffic of their mesh. A sync is urgent only once most reports have arrived, and none can. Making them urgent published all 112 totals in one trial. |
| `all-disks-lost` | 5 totals unpublished after two deadlines | The fog has no address, and waits for the meters' own rare retries. |
| `power-cuts`, both schemes | Totals up to 9 s late, at ten times real time, after the loss of every fog disk | The same. Version 2 passed this scenario. |
| `failover-cutoff`, Paillier | 2 totals just over 3 s of added latency | The simulated meters ran 2.2 s behind their schedule. Not repeated. |

`TestSeeds` failed 12 of 2,000 fresh seeds on `18e8abd`, and none for safety or a lost total: 7 readings without a final ack,
3 meters left out and 2 late totals. The four that were examined have relays, and an interval of about one deadline.
The mutation search detected each of its 20 rules, 18 of them before the fog's last changes. The README of simtest lists the scripted targets
that are missed.

`go test ./scenarios` failed two scenarios on `6a11836` that version 2 passed. `all-replicas-at-once` left totals unpublished two deadlines after
the loss of every disk, and `links/nat` had 3.46 s of added latency, for a limit of 3.

### Repeats

The same command ran twice more, with one or two scenarios on each of several idle machines.

| Commit | Passed | Failures |
| --- | --- | --- |
| `2759129` | 31 of 35 | `all-disks-lost` left one total unpublished. `churn` published 6 and 4 late, and lost none. `failover-cutoff` with Paillier had one slow failover. |
| `e3fda41` | 32 of 35 | `all-disks-lost` left five unpublished. `churn` with ElGamal published 7 late. `failover-cutoff` with ElGamal had published all 126 totals, and was stopped after 300 s before its check. |
| `e8e8904`, on one loaded machine | 32 of 35 | `churn` with ElGamal published two late. In `failover-cutoff`, a leader that lost its meters and the center just after its freeze added 3.2 s with both schemes, and three more totals added 3.1 s with Paillier. |
| `3684dc9`, on the same machine | 35 of 35 | |
| `e3b3275`, with `-seed-offset 200` | 32 of 35 | `all-disks-lost` published five totals up to 7 s too late. In `failover-burst`, three failovers added 3.05 to 3.4 s. |
| `eab3d3c` | 34 of 35 | `all-disks-lost` left three totals withheld. Bisection found `839f524`: a meter without a current reading was no longer asked for its backlog. |
| `4dfd313`, which asks it again | 35 of 35 | None. On a loaded machine, three of four runs of `all-disks-lost` with different seeds were still 1.4 to 4.6 s too late. |
| `823d447`, offsets 0, 100 and 200 at once | 26, 27 and 25 of 35 | The machine was overloaded. Of the 12 failing cases, only `all-disks-lost` failed again with less load, by 1.7 s. |
| `4c10af8` | 35 of 35 | None |
| `91dbb27`, offsets 100 and 200, on 16 cores | 33 and 34 of 35 | At 100, `all-disks-lost` published one total 1.5 s too late. Our limit of 450 s ended the last run of each, `withholding` with Paillier. |

`power-cuts` passes since a meter on a link with spare capacity retries soon after the deadline, `all-disks-lost` since [the center keeps the addresses](loss-of-every-disk.md), and `churn` since
[the window tells jitter from a queue](jitter.md). `failover-cutoff` passes since a leader polls the center every 0.5 s while its meter link is silent. One of its neighborhoods can still wait five minutes for its acks.

### Faults found and fixed

| Fault | Found by |
| --- | --- |
| A leader crashed on an echo to a meter whose address had come from another replica. | 3 of 2,000 seeds |
| A new leader without the meters' time woke itself without end. | 2 of 2,000 seeds |
| Behind a NAT, a holder whose clock was ahead was told not to poll, and its total stayed frozen. So were all holders by a replaced leader. | 1 of 3,000 seeds each |
| Each report request restarted a sync's quick retries, and starved its replies: a rotation left 14 of 20 totals unpublished. | `rate-drop.yaml` |
| Share requests starved the sync replies that their holders needed, for 15 minutes. | `TestDarkMetersRejoinWithoutDelayingATotal` |
| A step of the servers' clocks marked a total overdue for good, so a meter that had no reading yet was never asked again. | `clocks.yaml` |
| Late totals left out 2 to 7% of the returned meters, whose backoff exceeded the seal's wait. | The tests of returns and addresses |
| The simulator recorded only the first report of an answer as sent, and the checker reported wrong totals. | `backlog-with-dead-meters.yaml` |

A NAT on a 50 kbit/s mesh can still stay congested after its faults have healed. A suspect of a diagnosis could get a receipt and then be left out, and now gets none.

### Tests changed

| Tests | Verdict |
| --- | --- |
| simtest: justified withholding | Restored, and stricter: the allowance for receipts lost with a majority of the disks is gone. |
| simtest: no collapse; live meters | 70% of the link's goodput over elapsed time. Backlog totals may no longer omit meters at the last moment. |
| `faulty-meters.yaml`, `backlog_replay_test.go` | One exact result each: a corrupt ciphertext stays well formed, and a late seal is due 0.75 deadlines after the return. |
| Tests that expected a final dropout | The same faults, and then a provisional outcome by the deadline and a published one after the return. |
| The new test of changed addresses | **Split after it failed.** A change that the meter notices, or behind a NAT, must cost nothing. An unnoticed one may cost one total. |
| The new test of a long dropout | **Changed after it failed:** the intervals with a fog failure are held only to the deadline. |
| `meters-return-late.yaml` | A new `published_late: 0` failed and was removed. The promise allows a provisional outcome there. |
| The center's unapplied Raft log of a release | **Weaker:** it is refused, and used to open. |
| `TestDiagnosis`; the fog's test of an 800 s burst | **Easier:** a faster link than 60 kbit/s, which needed multicast; 190 of 200 meters, in place of all. |
| `rate-drop.yaml`, `backlog-with-dead-meters.yaml` | **Changed after they failed with Paillier:** they ran with ElGamal only. At that bandwidth Paillier exceeds the link in the first, and needs 22 s of 16 in the second. **Restored** at four times the bandwidth, for a frame that is over four times as large. |
| `TestRadio` | Its default cases no longer include a rotation, key setup, reboot or power cut. |
| Privacy attacks, ledger scripts, the leadership model, the meter's retries | They follow intended changes. Read as diffs, in part. The operator's tools were not read. |

## Not covered

The history shows what was published, not what a server could decrypt. SIGKILL keeps unsynced writes, so these runs do
not test fsync. They have no center restore, fog replacement or `expired` outcome, and at most 3,900 meters.
