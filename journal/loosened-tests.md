# Tests that were made easier

A model that wrote none of these changes read them, and ran the earlier form where the table gives a figure.
Commands are flags of `go test ./internal/verify/simtest`; RADIO stands for `-run 'TestRadio$' -case`.

## Before `f674837`

| Test | Change | Verdict |
| --- | --- | --- |
| Memory cap behind a NAT; 200 arrivals; lossy key setup | Eased after failing | **Restored**, the first two as expected failures. |
| Reboots | Only `multihop-reboot-same-ports` stayed in CI | `relays-reboot-same-ports` is fixed and in CI. `multihop-reboot` (46 of 64 seeds pass) and `relays-reboot` are **expected failures**, in `TestKnownFailingRadioCases`. Too slow for CI: `RADIO channel-reboot -radio-seeds 4` (3 pass). |
| Changed addresses | The meter is told | The earlier form still omits up to 8 of 100 meters. **Expected failures:** `TestMeterWithAnUnnoticedNewAddressIsNotLeftOut` and `multihop-hidden-addresses`. |
| `meters-return-late.yaml` | `published_late: 0` removed | That expectation was wrong: three neighborhoods return at 90 s, and must read `withheld` from 82.5 s. A run gave exactly those. **Replaced** in virtual time by `TestOnlyATotalWhoseMetersReturnAfterTheMidpointIsWithheldFirst`, which passes 40 seeds. |
| `TestRandomQueues` | Grants `stale-key` | The authority is right to refuse, but the planner does not warn. CI's 20 seeds pass without it. **Expected failure:** `TestAuthoritySignsWhatThePlannerPassed30DaysAfterAnUnappliedEpoch`. |
| `TestEightDaysBelowTheFloor` | No 3 s bound at a fog failure | **Restored** without a NAT (0.8 s; needs `-dropout-meters`). Behind one it is 4.4 s, and `TestFailoverBehindANATDelaysTheLastReportByAtMostThreeSeconds` is the expected failure for that promise. |
| `return` | Out of CI | **Restored:** 24 of 24 seeds pass. |
| `multihop-overload` | 900 meters, not 1,200 | Both miss the goodput of 70% (31 to 53%). **Expected failure**, as is `multihop-dark-after-report`. |
| Key setup within 1.5 times its airtime | Out of CI | **Fails**, as at `f674837`: 34 to 39 minutes, over a limit of 33:57. Too slow for CI: `RADIO channel-setup`. |
| `cellular` | No bound of 10 s | 2 of 24 seeds exceed it, with up to 11.9 s. It stays out, because it is no promise; docs/performance.md records the miss. `RADIO cellular -radio-seeds 24` prints the figure. |
| Channel rates, `TestDiagnosis`, `links/channel-storm.yaml`, the deleted cases | 100 kbit/s, not 60 to 90 | Stay: the old rates assumed multicast, which is gone, and the documents state 100. No total passes `RADIO channel -kbps 60`, and half pass `RADIO channel-halved -meters 2000 -kbps 150`. |
| Paillier | 130 meters, not 200; four times the rate | Stay: beyond the link's capacity. `RADIO '.*-paillier' -meters 200 -radio-seeds 4` passes 3 seeds without relays, and none with them. |
| `TestRadio`'s 99% and 95%; a cutoff of 70 s on several hops; the scale scenarios | New targets | Stay: they are the documented promises. |
| Scripted link tests | The fog restarts after key setup | Stays: it discards measurements of an unlimited link. Of nine tests run without it, only `TestDeadMetersDoNotSlowTheDrainOfABacklog/fast` failed, which failed 3 of 6 seeds with it too, until [a fix](bug-outage-end-noticed-late.md). |
| Outage of the center | 12 intervals, not 96 | Stays, for time: `-center-outage 96` passes. |
| Checkers | Provisional totals; meters impaired just before an expiry; no ack for dark meters | Stay: they follow the design of late totals. Read only. |
| CI's cores, priorities and timeout; `scenarios/kernel` | More room | Stay: they concern real time on a shared machine. The kernel's rate and burst were not rerun. |

## Since `f674837`

A model that had not written a change judged it. None of the tests of meter input and the API was loosened.

| Test | Change | Verdict |
| --- | --- | --- |
| `TestDiagnosis` at 100 kbit/s | One lost total, not two; the second total has two deadlines | Stricter on loss, but **weaker on time**: 3 of 6 runs took 146 to 167 s. The deadline is now the expected failure `TestDiagnosis/second-total-deadline`. |
| simtest's checks | No excuse for a stale roster, a wrong epoch or two missed epochs | Stricter. |
| `seal.txt` | No seal on a failed link; one more count | As strict: the old case required the bug, and the new ones bound the seal's time. |
| `restore.txt`, `TestRestoreYieldsNoDifferentTotal` | A held interval's freeze is refused | As strict: it must still stay held, and then take the imported outcome. |
| `TestRestartedMetersSyncBeforeTheClose` | A later restart | As strict: the same assertions, where the new rule needs a sync. |
| `TestRequestConfirmsTheEpochOnlyForItsInterval` | A new case for another generation, then one more dark interval | As strict as at `f674837`, but the new case is **weaker** than it was first. That form is the expected failure `TestRequestUnderANewGenerationConfirmsNoEpochAfterAShortAbsence`. 30 simulated resets with short absences lost no total of the new epoch. |
| Collectors in `status` | The intervals are published first | As strict: the old form required overdue totals to be invisible. |
| Migration, upgrade, `cancelled_move`, routability, the quarantine metric | Another release, replica or rule; no label `meter` | As strict or stricter. |
| `TestDamageToTheLogNeverUndoesACommit` | A torn copy of the log is accepted | Weaker at first, because it only counted the keys. It now compares their values. |
| `TestReopenedStorageIsDurableAfterAFailedSync` | Twice as many operations fail in turn | As strict. |
| `TestDismissedHoldSignsNothingAndCanStillBeFilled` | A second restore holds from a later interval | As strict. |
| `TestDiagnosis` | A second total must read `withheld` by the deadline; with wrong holders, the leader may crash after the publication | Stricter on time, but weaker on the crash, because a publication now ends the diagnosis. **Restored:** such a seed runs again with an earlier crash. That was 3 of 8 seeds at 100 kbit/s, which pass, and none of 28 on an unlimited link. |
| `TestMissedRotationIsProposedAtOnce`, `arrivals_test.go`, `takeover_test.go` | A backfill takes an epoch; new timers | As strict or stricter. |
| `TestHoldersPollsDelayNoTotalAfterAnOutage` | A scripted outage replaces seven seeds | Weaker: seed 7404694 still fails, with a key setup that outlasts its faults. **Restored** as `TestSeedsOfASlowMeshBehindANAT`, with that seed as an expected failure. Seed 7402083 failed at `75cfce0`, and passed before and after; that was not traced. |
| Mutation patterns, format versions, harnesses | They follow the code | As strict. |
| `p1.sh`, `TestEightDaysBelowTheFloor`, `probation_test.go`, `TestRadio` | A closed pipe, the cap behind a NAT, no excuse for a fog failure, more cases | Stricter. |
| `faults_test.go`, `dense-backlog.yaml`, simtest's `provision.go` | Comments; an optional validity; an excuse for stale rosters is gone | As strict. |
| `TestEveryTotalOfARadioCasePasses` | Deleted | As strict: `TestKnownFailingRadioCases` has its three cases. |
| `TestReceiptedReportSurvivesTheReplacementOfItsReplicas` | A partition ends after 20 s, not 2 s | As strict. Every case also passes with 2 s. |
| The history harness's checker | Three more excuses | Weaker than its reasons. **Narrowed:** see [its entry](history-harness-flags.md). |
| docs/promises.md | A late total may wait 16 more intervals for a full link | Weaker. **Restored**, with the expected failure `TestLateTotalOnAFullLinkIsSealedOneIntervalAfterItsLastReport`. |
| docs/promises.md | After a restore, exactness assumes that holders answer for one set; no receipts in a long outage of the center; a provisional total may read `pending` | Stay. The first is a new assumption, but only forbids meters that lie or are rolled back. No receipt was promised, and the third was already stated under freshness. |

## Since `b4cae8f`

| Test | Change | Verdict |
| --- | --- | --- |
| Expected failures of relays, resets, round trips, roster changes, the memory cap, outages and the queue | They are ordinary tests | Stricter: the same or more triggers and seeds. |
| `TestPoolFindsACenterThatWasReplacedWhileItWasDown`, `TestRestoreKeepsATotalThatNobodyExported` | Replaced: a peer knows the new address, and a fog node has a copy | Stay. No system could pass the old forms, in which nothing reachable had the data. The new ones also run on real processes. |
| `center.sh`, `operations.sh` | They also delete the outcome copies | As strict: the import alone must still fill the hold. |
| `TestEveryChangeBackfillsAnExpiredRoster`, `TestResetIncludesANeighborhoodWithAScheduledClosure` | A rotation of the destination, or a new certificate, comes first | As strict. Their earlier forms no longer show the bugs either. |
| `TestNewEpochExtendsAnExpiredRosterWithinTheLifetimeOfItsKeys` | After 50 days, it requires a backfill instead of an extension | As strict: that extension ended five days short, and the backfill must leave no gap. |
| `blockRostersByFutureReading` | The fog confirms the future time | As strict: the meter would otherwise drop the reading that the attack needs. |
| Meter input, vectors, routes | Errors quote no value; shared helpers | As strict. |
| docs/promises.md | An overloaded link may make a total late | Weaker where the link has the rate. **Restored.** The known issues have those cases, and `TestKnownFailingRadioCases` the restarts. |
| `TestEveryChangeBackfillsAnExpiredRoster/merge` | A missed merge replaces it | As strict on lost totals. The merge is now refused, and `TestMergeOrSplitOfAnExpiredNeighborhoodFollowsItsRotation` requires it to succeed after a backfill. |
| `TestBackfillKeepsTheMembersFromBeforeAChange` | The backfill has the moved meter's key, not the destination | As strict: still only one lists it. |

## Since `81c6e4c`

| Test | Change | Verdict |
| --- | --- | --- |
| Seeds 7404694 and 7402083 of `TestSeedsOfASlowMeshBehindANAT` | Both pass | Only through their random draws: each plan omits a healthy meter with 1 of 16 other seeds. **Expected failure:** `TestPlansOfASlowMeshBehindANATPassWithOtherSeeds`. |
| `TestClosureWithoutAnExceptionBackfillsTheExpiredRoster` | Replaced by a test of the refusal | Weaker. **Restored** as an expected failure. |
| `TestRestoreSkipsAScheduledMergeThatAResetSuperseded`, the random sequences | A restore may ask for the order of its files | Stricter on history, but any refusal passed. The first **expects that failure**, and the sequences allow it only after a reset. |
| `TestDroppedReadingIsRestoredOnlyIfBothClocksAgreeWithIt` | One case deleted, one downtime shortened | Weaker, because their rule gave wrong totals. **Restored** as expected failures in `TestTrueReadingOutlastsARestartUnderTwoWrongClocks`. |
| `TestRisingSpikeOfAnIdleExportDoesNotEndTheReadings` | 25 readings, not 122 | Weaker, because its rule let wrong readings pass. It gets 27. **Restored** as an expected failure. |
| `backfill-spends-moved-key`, `merge-backfill-old-firmware` | A rotation replaces a refused change | Weaker: no meter moved. **Restored:** the change follows the rotation. The move, merge and split pass. |
| Three tests in `expiry_test.go` | They grant `gap` or `holders` | As strict: the authority refuses more. `TestExtensionPostponesNoErasureOnWhichARemovalRelies` granted both, and is **narrowed** to the one that each case needs. |
| `2,150` under `kwh,cost`; three seeds of a lost relay address | Now expected failures | Weaker, and listed as `ambiguous-rows-refused` and `relay-address-stays-lost`. |
| `renamed-holders-leave-early` | An exception in the set-up; another refusal counts | As strict: the set-up now needs it, the removal gets none, and `f674837` still shows the bug. |
| `TestMoveAfterAKilledExportRepeatsNoRow`, `move-during-export-recovery:rename` | The real append; another temporary file | As strict: the earlier states no longer occur. Read only. |
| `held-totals-coverage-100` | It deletes the outcome copies | As strict: with them there is no hold to check. Read only. |
| `TestHeadSendsSeveralBundlesAndNoNoticeWhileMoreAreLeft` | A request from cursor 0 comes first | As strict: a first cursor of 5 now means that the head has restarted. |
| `TestLateTotalOnAFullLinkIsSealedOneIntervalAfterItsLastReport`, `TestResetDuringACollectionKeepsItsTotal` | No excuse for a link that counts as down; a later reset | Stricter. Both are still expected to fail. |
| simtest's meter and center clock, other harnesses, the Python relay | Optional faults; the service gets the clock; new signatures and protocol | As strict. |
| The authority's privacy oracle | No meter leaves by a backfill, amended or not | Stays: a backfill lacks missed changes. It therefore checks no double enrollment in one. |
| docs/promises.md | A later run, and one miss | No promise changed. |

These rows had left the known issues since `ea56f9d`:

| Row | Verdict |
| --- | --- |
| `late-closure-lacks-backfill` | Only refused: the totals are still lost or exposed. **Restored.** |
| `restore-applies-superseded-merge` | The wrong rosters are fixed, but the restore still fails without an option. **Restored.** |
| `nat-retries-avoid-leader`, `slow-follower-blocks-totals`, `backlog-behind-late-reports` | Fixed at the cause, with scripted tests. |
| `unfetched-readings-after-faults` | Traced and fixed, except for `restart-under-wrong-clocks`. Its plan also passes with 16 other seeds. |
| `killed-export-then-move` | Fixed on a file system with hard links. docs/deployment.md states that limit. |

## The restored tests

These were read, not run.

| Test | Change | Verdict |
| --- | --- | --- |
| The two slow-follower tests of `takeover_test.go` | Expected failures again, after an undone fix | Honestly marked, and listed as `slow-follower-blocks-totals`. They still require every total, and have more cases than at `ea56f9d`. |
| `migrate_test.go`, `unserved_meters_test.go` | A shared set-up; new tests | As strict. Each of the three expected failures names its symptom, and has a known issue. |
| `TestPlansOfASlowMeshBehindANATPassWithOtherSeeds` | New expected failure | Honestly marked, and the original seeds must still pass. It stops at the first violation in 100 seeds, so it would not show a higher rate. |
| `backfill-spends-moved-key`, `merge-backfill-old-firmware` | The refused change follows its rotation | Stricter: only that refusal is accepted, the change must then succeed, and the totals' checks are unchanged. |

## Races on busy cores, and other changes since `ea56f9d`

| Test | Change | Verdict |
| --- | --- | --- |
| `offline-backup.sh` | The earlier rows are an ordered subset, not a prefix | The prefix was wrong, because a late total can fall between two rows. But a second row of one interval, or a row out of order, passed. **Narrowed:** the intervals must be strictly ascending. |
| `mistakes.sh` | It waits for the replicas and their number after a drain | A drain promises no 3 serving replicas, but it does promise the move. **Narrowed:** the replicas are checked at once, and only the number is awaited. |
| `conformance.sh` | It waits for `final` | As strict: the same exact totals within the same 90 s. |
| `TestStepOfTheLeadersClockIsOutvotedAndReported` | Repeated times; names instead of a count | Stricter: the old form took any two findings. |
| `fogsum-trial` | Readings begin at the `keygen` | No check changed, but the readings also ended earlier. [Fixed](bug-trial-readings-end-early.md). |
| `TestFollowersWithoutTheCenterRelayForANewNeighborhood` | A split replaced a neighborhood of new meters; longer timing | Weaker: no test had meters in none of the followers' rosters. **Restored** as `TestFollowersWithoutTheCenterRelayForANeighborhoodOfNewMeters`, which fails before `447b4d4e`. The split also passes 8 seeds with its earlier timing. |
| `TestReportsOutlastAStepBackOfMostClocks` | An ordinary test with 8 seeds; its meters are dark for longer | Stricter. The shorter darkness passes 16 seeds too. |
| The rest of `stale_followers_test.go`, `unserved_meters_test.go`, `unfetched_readings_test.go` and `stalled_source_test.go` | Expected failures are ordinary tests | Stricter: the same plans and seeds, and more cases. |
| simtest's `history.go` | A later neighborhood is checked from its first interval | As strict: it has no earlier totals, and the old form could not observe one at all. |
| privacytest's `operator_test.go`; the tests of `clock`, `consensus` and `export`; the harnesses of the fog and the meter | New signatures, helpers and cases | As strict. The fog's lie about the time is the same. |
| `268bcc21` | A simulated meter's roster is confirmed for one more interval | Easier, and stays: a test shows that a real meter has that confirmation. The scenarios no longer reach the collapse by syncs, which is the known issue `relays-keep-backlog`. |
| `1c792ab0` | Multi-hop meters act at their events' due times | Easier only while the simulator stalls, which real meters do not do together. Limits and recorded times are unchanged. Read only. |
| `cc0ea115` | CI runs three stages | As strict: each of the 126 packages runs once, and a failed stage fails the run. |
| `outage.js` | The overdue count is bounded by the elapsed time; the outage lasts until two meters report it | The count is stricter than its first form, 3 to 9. The meters get up to 30 s more, for an event that has no promised time. |
| operationstest's builds, and a fourth stage | Each program is built once, before any cluster | As strict: the same programs and checks. |
| `offline-backup.sh`, `mistakes.sh` and `fogsum-trial`, as narrowed above | The second reader's own changes | Read by the lead model: each only adds a check or readings. |
