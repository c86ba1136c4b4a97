# Second reading of the tests that changed since `20d2da5b`

A test that is replaced must be as strict as before. A reader who wrote none of the changes compared `.ci`, `scenarios`, `internal/sim`, `internal/verify` and the promises
with the release. The tests of the authority, the meter's gate and meter input have reviews of their own.

## Strictness that was lost, and restored

| Change | What was lost | Now |
| --- | --- | --- |
| Fault files at [production timing](production-timing-tests.md) | A real failover had 4.5 s between cutoff and deadline, and then had 67.5 s. A slow Raft election, reconnection or start of Pebble would have passed. | `center-leader`, `center-disks`, `crash-loop`, `disk-full-and-slow`, `five-replicas` and `majority-down` have `max_added: 12s`, and `wrong-holders` has 15 s. |
| `links/nat`, from 3 to 10 s added | The scaled round trips take up to 5 s, so the slack grew from about 2 to 5 s. | 8 s. The old file keeps its 3 s in virtual time. |
| `never_resume_a_total` expects `no_failure` | No mutation showed that `no_lost_total` can fail. | `ignore_the_reports_of_a_suspended_total` shows it at seed 21. |
| A held total is excused from its deadline | The simulation read the hold from the ledger, so a wrong hold excused itself in any run. | Only a run with a restore has that excuse. |
| `fog-*` in virtual time | Unlike the real run, it did not require that `max_added` covers every total. | It does. |
| `TestRollingUpgrade` is skipped without the previous release's commit | A mistyped commit would have skipped it everywhere. | It first requires that release's stored files. A clone, as in CI, has the commit. |
| Two known issues became limits | The promise of no lost total named neither a reset during a collection nor a closure after an expiry. | Its table has both. |

The 12 s are the worst of ten seeds in virtual time (5.7 s), which is the part that scales, plus the old 4.5 s, rounded up. With real processes on overloaded cores those six files added 1.7 to 6.4 s,
and `wrong-holders` 4.4 and 8.3 s. These limits still leave unscaled work up to twice its old time, and over that in `majority-down`.

## As strict as before

| Change | How it was checked |
| --- | --- |
| The converted files | A program compared every key of each file with the old one times its factor. Every difference is in the list of exceptions. The 39 accelerated files equal the old ones, but for the limit that moved out of Go. |
| Four shortened files | `long/` has their exact conversions, which CI runs in virtual time. With real processes, the full rotation of 2,000 meters is no longer run. |
| One minute's wait for the last acks | An unanswered reading never failed a real run, so only the latest acks of those runs go unchecked. The virtual run checks each one as it is sent. |
| One checker | `CheckTotal` has the old sum, the floor and the check for an unsent report, and adds duplicates. The floor is the same for every count. |
| The radio front end | The link's code has only new names. A partition still drops an uplink datagram after its airtime. |
| `lost_ack_test.go` for a fixed seed | Without the fix, 10 of 10 seeds fail. Its [entry](bugs/collection/relay-lacks-final-ack.md) names a remaining case, which has no test: its two seeds now draw other runs, and pass. |
| `replica_replacement_test.go` for a fixed seed | Without the fix, 10 of 20 seeds fail. It ran four, and runs ten now. |
| Three expected failures as scripts or over 40 seeds | Each still fails CI if its bug disappears or its message changes. |
| `multihop-reboot` left the expected failures | `TestRestartOfAMultihopMeshOmitsNoMeter` requires its meters, but not its deadline. |
| The restructured fog | Its tests follow renamed lines, and the simulation also checks invariants after every step. |
| The [table of the 156 scripts](reproduction-scripts.md) | It has every script, and the release has every test that it names, but the two ports. 56 scripts have since lost every named test: 24 of the authority, 21 of meter input, and 11 others. |

Of those 11, three site tests moved to `upgrade_sites_test.go`, three are the gate's, two have successors, one served an unsupported release, and two tested the fog's retained records, which the archive replaces.
A restore from a backup file no longer has those records.

## Weaker, and accepted

- Faults in the burst of `all-replicas-at-once`, `key-setup` and others have 15 times as long to heal with real processes. Only their accelerated files in virtual time keep the old time.
- The old `relays` is not kept. It failed again in virtual time, in one of two seeds, in its first interval and without a fault. The cause is still unknown.
- Both simulators give every meter a timer that runs without power, which `fogsum meter` lacks. Only the meter's own tests cover the other case.
- A restore no longer promises to import a total from an export. The promises now also state two assumptions on clocks, which were known issues.

## How often a real-process test may fail by chance

These are runs in virtual time, which has no cost of CPU and no pause of the host, so they give lower bounds.

| File | Limit | Seeds | Worst | Failures |
| --- | --- | --- | --- | --- |
| `collectors` | 120 s | 33 | 115.6 s | 0 |
| `relays` | 120 s | 33 | 112.9 s | 0 |
| `nat` | 8 s added | 33 | 4.9 s | 0. One real run, beside the whole CI, added 17.6 s. |
| `fog-disks`, `fog-disks-at-cutoff` | 3 s added | 29 each | 2.7 s | 0 |
| `fog-partition-asymmetric` | 3 s added | 30 | 2.7 s | 0 |
| `fog-partition-asymmetric-at-cutoff` | 3 s added | 32 | 3.01 s | 1 |
| The other five `fog-*` | 3 s added | 29 to 31 each | 1.9 s | 0 |

The tight `fog-*` cases were weaknesses of the product. The [history check](independent-check-growth.md#finds) lists them. With both fixes, the worst of 12 seeds adds 0.4 s in the two disk files, and 2.2 s in the two asymmetric ones.

On two cores, twelve of about 90 clusters run at once, for about 8 minutes each. The scenarios alone would then take an hour. That is an estimate.

## The changes after `5ce07f3b`

A model that wrote none of them read every changed or deleted test, test script and checker, with the simulators' link models. No existing scenario file changed.

| Change | What was lost | Now |
| --- | --- | --- |
| `TestHeadFetchesEveryReport` always delivered the requested bundle first | A later bundle could no longer overtake the first answer. | Any bundle may come first, and the fetch continues until one is accepted. All 200 seeds pass. |
| The simulation took the earliest legal expiry from the ledger's own count | A wrong count excused itself. | It derives the count from the timing and the cluster version. |
| `TestCenterLearnsTheCapabilitiesOfEveryMeter` accepted any superset of the bits | A stray bit, such as the flag of a stored value, would have passed. | It compares for equality. |
| The expected failure `nat-multihop-overload` also accepted "totals fail" | That message also covers totals that omit meters. | It has its old pattern, which a total after 514 s matches. |

| As strict as before | How it was checked |
| --- | --- |
| The privacy mutations | Each old pattern was compared with its successor. No rule or attack is gone, and each pattern, not only each rule, must match. All 112 subtests pass: an attack succeeds without its rules, and fails while one remains. |
| The relayed radio cases | Their cutoff fell from 70 to 45 s. The burst is still 30 s, so the same meters count as live, and the deadline, the faults and the required share are unchanged. The bounds on the median are additional. Only two new cases ignore meters that go dark. |
| The link models | No rate, loss, delay or queue changed. The neighbor table is a new input, and draws no random number. |
| `sim/checker` and `verify/audit` | They add subtotals, and the earliest expiry is later at 5 minutes. Both keep their own constants. |
| A relay's 16 KB | The simulation's literal bound became an invariant with the product's constant. `meter/relay_test.go` and the Python test keep the literal. |
| Two bounds in `spread_test.go`, 6 to 7 and 1.8 to 2.15 | The spread is shorter by design, and the bounds keep their ratio to the mean: 1.42 to 1.40, and 1.15 to 1.13. |
| Two deleted test files of the center | `admission` and `TestSummaryHasTheEnrollmentOfItsRoster` have their cases. |
| `TestSuspectWithASlowTestJoinsItsTotal` has a burst of 15 s, not 30 | The old test was [wrong](bugs/diagnosis/untested-suspects-omitted.md): it fails 9 of 16 seeds at `5ce07f3b` too. Its assertion is the same. A second test keeps the 30 s, and excuses only the meter on probation, by its slot. Both pass 16 of 16 seeds. |
| The dashboard's CSV patterns, and the capabilities in the rolling upgrade | They follow the new columns and the new bit, and are still anchored. The pilot's now requires `final` and `closing` to be false, and the subtotals to be empty. |
| The mutation `clip_negative_totals` moved to `subtotals.go` | Without labels there is one sum, so it clips the same value. Each of the simulation's 23 patterns occurs exactly once in its file. |
| Scenarios in virtual time damage values with the fleet's function | By reading, it damages the same reports and shares, and also those in answers and bundles. |
| Datagram type 13 left the invalid ones | It is a fetch now. Type 0 is the only invalid one left, and is tested. |

Weaker, and accepted:

- The expected failure `relays-keep-backlog` needs one failure in 8 seeds, not that of seed 0. It still fails CI once the bug is gone.
- Which meters cannot relay follows from their numbers, and no longer from the seed. Their positions still vary with it.
- `TestPollCarriesEachNewAssignmentWithoutALogEntry` exempts the first exchange of an interval, which has a log entry by design.
- `TestMinorityWithAWrongClockDoesNotOutrunTheMajority` needs a poll after the clock's step before it reads the earliest change. Its expected values are the same.
- The authority's benchmark is deleted. `provisionbench` measures the commands instead.

## Third reading: self-repair and leadership by fitness

| Change | Verdict |
| --- | --- |
| The mutation `ignore_the_backhaul_round_trip` moved from the center's timeout to the peers' | Weaker. With the round trip removed from the center's timeout, the unit tests of `centerclient` and `leadership` still passed. `TestSlowBackhaulLengthensTheTimeout` now fails then. |
| Seven expected failures became ordinary tests: `k3-dark-meter-stays-missing`, and those of five issues of leadership | Stricter. Each keeps its script, its limit and its seeds. |
| `TestSeeds` adds partial partitions and lost fog nodes | Stricter. They come from a random stream of their own, so other plans are unchanged. A plan with a loss has 12 intervals. |
| `runWithInventedReport` cuts fog1 off from its peers only | As strict. It only decides which follower leads, and the assertions are the same. |
| The mutation `wait_for_the_leader_to_restart` | As strict, by reading: it still keeps a follower from replacing a leader that has not restarted. |

The unit tests of the new `Observation` in `leadership/rule_test.go` were not compared with the old ones.

## Relays, NAT, reactive energy and supply statements, after `4348c319`

A model that wrote none of them read every changed test, checker and link model of the meter, the collection, the conformance meter and the simulation. No existing scenario file changed.

| Change | What was lost | Now |
| --- | --- | --- |
| `multihop-dark-after-report` left the expected failures | No default test ran it. | It is a default case of `TestRadio`. Only 91% of its totals pass, so its two seeds may flip with any change of timing. |
| `TestPoolPollsABusyNodeLessOftenAndStillLeavesItWhenItFails`, from 2 to 2.5 s | The failover from a center node that was busy really takes 2.5 s now, so the slack to the promised 3 s is halved. | **Not restored.** The longer wait is the fix of another fault, in which a burst's timeouts sent copies to every node. |

| As strict as before, or stricter | How it was checked |
| --- | --- |
| The link model | No rate, loss, delay, queue or backoff of unicast changed. The neighbor table, which cost no airtime, is gone. |
| `TestBurstDoesNotCollapseAMeasuredMesh` | It allows a quarter of the drops, and needs 4 of 6 totals where it needed 1. |
| `TestOnlyALastingOverloadSpreadsReportsBeyondTheLimit` | It follows the new rule, keeps its negative case, and adds one for a single late report and one for the handover. |
| The expected failures that became ordinary tests | They keep their limits and seeds. |
| `corruptValue` damages the last point of a value | A value with one point is damaged as before, and labels already had this rule. |
| The checkers, the privacy attacks and their mutations | They only gain rules. |
| The conformance vectors' tests set the capability `overload` | Every byte is still compared. The Python meter lacks that feature, so the vectors do not cover it. |
| The neighbor file's test, and `TestPoolReconnectsOnlyToNodesThatItHasUsed` | They went with their features. |

Weaker by design, and accepted:

- The relays' election test runs for 7 s in each interval, not 3 s, because members listen for advertisements for 5 s.
- `TestAlternateReplacesADarkParentWithinSeconds` keeps 12 s for the reports, and allows a burst more for the stack's probe.
- The script "and no more" of `tree.txt` expects its seal at 86 s, not 70 s. The total is later, and waits longer for a live meter.

**Multicast is charged fairly.** A frame has its airtime and overhead, waits for a broadcast dwell interval, uses CSMA/CA on one channel, collides, keeps every neighbor's radio busy, and has neither ack nor retry.
Two details favor it. It bypasses the sender's queue of 64 frames and its age limit, and it may start so late in a dwell interval that it ends after it. Before `LinkLimitTime` it reaches every neighbor.

**One replaced test.** `TestDeadMetersDoNotSlowTheDrainOfABacklog` compared two single runs, and failed on the multi-hop mesh with 285 s against 218 s. Six seeds take 218 to 285 s without dead meters, and 252 to 318 s with them.
In the failing pair, 38 s of the gap arise before the first total. The same bound now applies to the means of seeds 0 to 3, which are 288 and 257 s. It no longer bounds a single run. A second model read this replacement, and agreed.

Plan 7402083 left the expected failure `TestPlansOfASlowMeshBehindANATPassWithOtherSeeds`, because 100 of its 100 draws pass. `TestSeedsOfASlowMeshBehindANAT` still requires its own seed.

## A failed database that outlived its process

`TestRestartAfterFailedSyncDependsOnNoUnsyncedPage` failed once under the race detector, with a table that was too small, and in none of 400 repeats. By reading, the fault is the test's: a failed database is never closed, because its
process exits. In the test it kept retrying its flush in the directory that its successor had opened, and the test even ended the injected errors for it. Its file operations now block from the exit on. The assertions are unchanged.
A second reader found it as strict. One operation that has already passed the injector can still complete.

That reader also compared the old and the new unit tests of package `leadership`. Two properties had lost their unit test: that a ready primary never displaces a busy leader (`isFailbackDue`), and the backoff of a replacement (`urgencySilence`).
`TestOnlyAReadyPrimaryDisplacesAWorkingLeaderAndOnlyAnIdleOne` and `TestSilentLeaderIsReplacedLaterAfterEachQuickReplacement` now cover them, and fail under each of nine mutations.

## The checkers, the scenarios and CI, from `7558e864` to `0d7458c5`

A model that wrote none of them read every change in `verify/audit`, `sim/checker`, `scenarios/audit`, `faults`, `links` and `.ci`. No check of an earlier case became weaker.
No existing file of those scenarios changed, `.ci` only installs two more packages, and both checkers only gain rules, for reactive energy and supply statements.

| New, and lenient | Effect |
| --- | --- |
| The checker treats meters that lose supply like dark ones | If they are back by the cutoff, each excuses one omitted live reading in `live_readings_missing`, although it has no reading itself. `supply-outage.yaml` does not bound the included fraction either. |
| Only `sim/checker` judges the supply statements | The independent audit does not. |

Later changes that a second model read:

| Change | Verdict |
| --- | --- |
| `TestColdStartOfAnOddClusterWaitsForEveryVoter` for the expected failure `K15` | As strict. It requires no leader in the same case, and liveness once the voter is back. |
| The expected failure `relays-keep-backlog` matches late totals, in up to 32 seeds | Stricter, because an unpublished total no longer matches. As before, it ends at the first failing seed. |
| The repair test accepts two moves for two failed nodes | As strict. No page promises one move. The test still requires both replacements, and now also that the suspended node has none. |

## Three tests of simtest that the last changes failed

| Test | Why it failed | Replacement |
| --- | --- | --- |
| `TestNewPrimaryReachesMetersThatDoNotKnowIt` | A new replica is now [the last to ask](route-changes.md#a-drain-on-a-relayed-mesh) for a mesh, so the test's premise was gone. | It runs twice: as before with a known replica as the expected leader, and with the others cut off from the center, so that the new one leads. Both need a complete total at the cutoff. |
| `TestDarkMetersRejoinWithoutDelayingATotal` | Its one seed took 70.4 s, for a limit of 67.5. Of 24 seeds, 4 exceeded that limit before the commit that flipped it, and 4 after it. | 12 seeds, of which at most 4 may exceed that limit, by up to 10 s. Every seed must meet the other limits. |
| `TestRosterChangeThatMetersHaveNotFetchedDelaysNoTotal/short_interval` | One of its two seeds hit `short-idle-period-defers-syncs`. Of 50 seeds, 6 did before that commit, and 5 after it. | 24 seeds, of which at most 5 may have one total that is late by up to a deadline. Those run to their end, with every other check. |

The last two asserted, for pinned seeds, a limit that the product misses for one seed in six or nine. So any change of timing could fail them, and a real regression could pass.
**They now allow late seeds, which they did not.** They notice a large regression more often, and a small one less often. If the share of late seeds doubles, the first fails in 37% of the cases, where one seed did in 33%, and the second in 44%, where two did in 39% (computed).
If half of the seeds are late, the figures are 81% against 50%, and over 99% against 75%.
At 1.5 times the share they are 16% against 25%, and 20% against 31%. A change of timing alone fails each in about 4% of the cases, where it did in 17 and 21%.

A second model read these changes, and **judged both seed tests eased**, and the first test stricter. A late seed had ended at its deadline and skipped every later check, and nothing bounded its delay. We took both of its remedies, which the table includes.
It also read `894094d1`, which fixes the simulation's repeated datagrams, and found it correct.

## The limits that were put back

A review of `20d2da5b` to `2c35205d` found limits, workloads and seeds that had been eased after a failure. Each old limit is a test again, as an expected failure where the system misses it. The bounds that had replaced them stay.

| Test | Now |
| --- | --- |
| The two tests that allowed late seeds | Every seed must meet the old limit, as the expected failures `rejoining-meters-delay-total` and `short-idle-period-defers-syncs`. |
| `multihop-dark-after-report`, which passed by its two seeds | It is an expected failure over 20 seeds again. |
| The cases that ignore meters that go dark | Three also run with every available reading as live: `storm-omits-available-readings`. The README gives the fleet's figure by that definition. |
| The failover from a busy center node | 2 s is the expected failure `busy-center-node-is-left-late`. |
| The drain with dead meters | The bound on each single pair is the expected failure `dead-meters-slow-a-drain`. |
| The old link scenarios | The seven that had changed run unchanged in virtual time, from `testdata/accelerated-links`. |
| Eight days of 5-minute intervals | It runs in CI again. |

Not put back: the seal at 72 s in the script "and no more" of `tree.txt`, which would require a total without a live meter; one move for two failed fog nodes, which depends on real time;
and the accelerated timing on real processes, which a pause of the host fails.

## Tests that the fixes for cluster version 6 changed

Five models that wrote none of them read the changes of meter input, the center, restores, rosters and the diagnosis.

| Change | Verdict |
| --- | --- |
| `TestLoadOfAnySizeIsRecorded`, the merge after a renewal, the short replica list, and the shared fault that omitted five healthy meters | Each required a bug. |
| The case "with a gap" of the lines that wait during a stall | **Eased:** it expects the loss of two true readings. `gap-in-pause-loses-lines` keeps the old requirement as an expected failure. |
| `dsmrtest.Encode` states no power by default | Older P1 tests skip the new check of the power, which has its own. |
| The simulation's repair checker asked the center which requests count | **Weaker.** It decides that for itself again. |
| The checkers' excuse for a total that reads `untested` | **Weaker:** it had no bound, and any fault justified it. It now has a bound, and needs an earlier fault in the same roster. The shared fault's publication by the deadline is the expected failure `slow-tests-delay-total`. |
| The attack with a clock set ahead fetches an anchor first | As strict. |

No second model has read these: the tests of feeder renames and collectors, `startgate_test.go` in place of the expected failure `old-majority-returns`, the mutation `spare-response`, which follows its rule to package `roster`, the zeros of `settled_at` in `history.sh`, and the finding `no_archive` in `TestGridManual`.
