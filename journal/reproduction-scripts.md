# The bug reproductions in Python are deleted

`scenarios/finds` had 156 scripts, a runner and a harness: 7,100 lines that showed one bug each on real processes. They needed root and 1 to 13 minutes each, so CI only linted them.
Nothing showed whether one still worked, and every change of a command would have broken some. Commit `20d2da5b` has them, and the entries that name a script refer to that commit.

| Option | Verdict |
| --- | --- |
| Run them in CI | No. They use intervals of 2 to 4 s and need idle cores, which is [the design that failed](production-timing-tests.md). |
| Port all of them to real processes in Go | No. Most repeat a Go test of the same bug, which takes milliseconds. |
| Port those that show what no Go test does | Chosen. |

## Method

A program took the test names from each script's journal entry or known issue, and required that `20d2da5b` defines each. All did. Three scripts had no entry of their name, and were matched by reading.
We then searched the entries for a statement that only the script covers a case, and read those of the 20 scripts that use signals, pipes, mounts, traffic shaping or concurrent commands.
We did not remove each fix again to see its test fail, except for the ported ones. The entries report that for most.

The estimate was ten ports. Four scripts turned out to need one:

- **A full disk**, in three scripts. `TestMoveAfterAKilledExportOnAFullDiskRepeatsNoRow` mounts a tmpfs in namespaces of its own, so it needs no root, and takes 0.5 s.
  Each case fails if its rule is removed: the check of the link count, the check for a reader, and the freeing of the link. It ends the export between two steps, where the scripts sent SIGKILL.
- **`upgrade-with-pending-totals`** checked an upgrade with reports that only the fog had, and with provisional totals. Those are now the neighborhood ash in `TestRollingUpgrade`.

What is lost: the variants of a script that its Go test does not repeat, and a run of each bug through the command line. Three scripts shaped the backhaul with `tc`, and their tests model that link instead.

## The tests of each script

The table names up to two tests, as of `20d2da5b`. A test leaves with its feature, such as register input or the rebase of the roster queue.

| Script | Tests | Package |
| --- | --- | --- |
| `ambiguous-rows-refused` | `TestTrueFileThatEqualsAMisleadingOneIsRecorded`, `TestRisingSpikeOfAnIdleExportDoesNotEndTheReadings` | `meterinput` |
| [ambiguous-rows-spare-file](bugs/meter-input/ambiguous-rows-spare-file.md) | `TestMisleadingFileGivesOnlyTrueReadings` | `meterinput` |
| [backfill-enrolls-twice](bugs/authority/backfill-enrolls-twice.md) | `TestBackfillListsNoMeterOfAMissedMove` | `authority` |
| [backfill-omits-expired-dropouts](bugs/authority/backfill-omits-expired-dropouts.md) | `TestEmptyFogDiskGetsTheCopyOfARecentlyExpiredOutcome`, `TestInventoryListsTheOldestCopyThatTheCenterSends` | `ledger`, `outcomecopy` |
| [backfill-seats-carried-removals](bugs/authority/backfill-seats-carried-removals.md) | `TestBackfillLimitsTheSeatsOfMetersWhoseRemovalIsCarried` | `authority` |
| [backfill-spends-moved-key](bugs/authority/backfill-spends-moved-key.md) | `TestBackfillKeepsTheMembersFromBeforeAChange` | `authority` |
| [backlog-behind-late-reports](bugs/collection/backlog-behind-late-reports.md) | `TestBacklogOfAStalledSourceIsFetchedWithinAnInterval` | `simtest` |
| [bad-line-ends-meter](bugs/meter-input/bad-line-ends-meter.md) | `TestOneBadLineCostsOneEventWithoutItsValue` | `meterinput` |
| [bad-run-at-file-boundary](bugs/meter-input/bad-run-at-file-boundary.md) | `TestBadRunAtTheBoundaryOfTwoFilesGivesNoWrongReading`, `TestEndOfAFileCannotShowABadRunThatRises` | `meterinput` |
| [bad-run-at-file-start](bugs/meter-input/bad-run-at-file-start.md) | `TestBadRunAtTheStartOfASecondFileGivesNoWrongReading` | `meterinput` |
| [cancellation-advances-join](bugs/authority/cancellation-advances-join.md) | `TestCancellationBringsNoSecondMoveBeforeTheExpiryOfTheFirstSource` | `authority` |
| [cancelled-closure-lacks-backfill](bugs/authority/cancelled-closure-lacks-backfill.md) | `TestCancellationOfAClosureBackfillsTheExpiredRoster` | `authority` |
| [cancelled-split-applies-one-side](bugs/authority/cancelled-split-applies-one-side.md) | `TestSplitFileChangesNothingAfterItsCancellation`, `TestRestoreSkipsADiscardedSplit` | `authority`, `enrollment` |
| [client-keeps-replaced-ca](bugs/api/client-keeps-replaced-ca.md) | `TestPoolFollowsItsCAFile` | `failover` |
| [closed-event-pipe](bugs/meter/closed-event-pipe.md) | `TestP1TelegramsGiveExactTotals` | `operationstest` |
| [closed-neighborhood-reopens](bugs/authority/closed-neighborhood-reopens.md) | `TestNextCertificateReopensNoNeighborhood`, `TestNextCertificateRevivesNoEpochOfACancelledNeighborhood` | `authority` |
| [closure-cannot-be-cancelled](bugs/authority/closure-cannot-be-cancelled.md) | `TestNextKeysOutlastAClosureThatSupersedesTheirRoster`, `TestClosureThatSupersedesARenewalCanBeCancelled` | `service`, `authority` |
| [concurrent-center-changes](bugs/center/concurrent-center-changes.md) | `TestChangeKeepsThoseSinceTheDirectoryWasOpened`, `TestConcurrentChangesAreSerialized` | `provision` |
| [concurrent-fog-replacements](bugs/center/concurrent-fog-replacements.md) | `TestConcurrentlyAddedFogNodesGetDistinctNumbers` | `provision` |
| [concurrent-mesh-changes](bugs/center/concurrent-mesh-changes.md) | `TestMeshChangeFromAStaleRecordIsRefused`, `TestCenterGrowthColdStartAndRestoreFromTheContinuousExport` | `ledger`, `operationstest` |
| [concurrent-token-creation](bugs/api/concurrent-token-creation.md) | `TestSecondTokenOfANameDoesNotReplaceTheFirst` | `ledger` |
| [dark-meter-refuses-backfill](bugs/roster-delivery/dark-meter-refuses-backfill.md) | `TestRenewalAfterTheDefaultValidityLeavesNoIntervalWithoutARoster` | `authority` |
| [discarded-split-blocks-earlier-change](bugs/authority/discarded-split-blocks-earlier-change.md) | `TestChangeCanPrecedeTheDiscardingOfASplit` | `authority` |
| [dismissed-hold-skips-copies](bugs/restore/dismissed-hold-skips-copies.md) | `TestRestoreAsksForTheCopiesOfADismissedHold` | `ledger` |
| [downtime-hides-correction](bugs/clocks/downtime-hides-correction.md) | `TestDowntimeDoesNotCancelTheCorrectionOfAFastClock`, `TestTrueReadingWithoutAnEarlierAckOutlastsACorrectionWithoutPower` | `meter` |
| [duplicate-row-in-repeated-hour](bugs/meter-input/duplicate-row-in-repeated-hour.md) | `TestRepeatedHourIsResolvedByTheOrderOfTheRows` | `meterinput` |
| [early-register-line](bugs/meter-input/early-register-line.md) | `TestRegisterLineOfTheNextCloseIsRefused` | `meterinput` |
| [export-exits-after-rewind](bugs/export/export-exits-after-rewind.md) | `TestContinuousExportWaitsThroughAnOutageAfterARewind` | `export` |
| [export-exits-on-new-urls](bugs/export/export-exits-on-new-urls.md) | `TestExportFollowsNewURLsThroughAnOutageWithoutItsTokenFile` | `fogsum` |
| [export-spins-on-disk-error](bugs/export/export-spins-on-disk-error.md) | `TestContinuousExportEndsOnALocalError` | `export` |
| [extension-bypasses-closure-rule](bugs/authority/extension-bypasses-closure-rule.md) | `TestExtensionPostponesNoErasureOnWhichARemovalRelies` | `authority` |
| [extension-spends-next-key](bugs/authority/extension-spends-next-key.md) | `TestExtensionSpendsNoKeyThatTheNextEpochOutlasts` | `authority` |
| [fast-boot-drops-backlog](bugs/clocks/fast-boot-drops-backlog.md) | `TestFastBootAfterALongDowntimeLeavesNoEvidence`, `TestFinalAckOfAnEarlierStartProvesAReadingDue` | `meter` |
| [finer-rows-recorded](bugs/meter-input/finer-rows-recorded.md) | `TestMisleadingFileGivesOnlyTrueReadings` | `meterinput` |
| [follower-trusts-leader-without-center](bugs/fog-replication/follower-trusts-leader-without-center.md) | `TestOnlyReplicaWithTheCenterTakesOverForAnOverdueTotal` | `simtest` |
| [followers-ignore-moved-meter](bugs/fog-replication/followers-ignore-moved-meter.md) | `TestMeterThatReachesOnlyFollowersFindsAMoveAfterItsEpochIsDropped` | `simtest` |
| [followers-ignore-new-neighborhood](bugs/fog-replication/followers-ignore-new-neighborhood.md) | `TestFollowersWithoutTheCenterRelayForANewNeighborhood`, `TestFollowerLearnsOfANeighborhoodOnlyFromItsNewestCertifiedLeader` | `simtest`, `node` |
| [forwarder-drops-new-neighborhood](bugs/fog-replication/forwarder-drops-new-neighborhood.md) | `TestReplicaWithoutTheCenterForwardsForANewNeighborhood` | `simtest` |
| [freezes-fill-slow-backhaul](bugs/fog-replication/freezes-fill-slow-backhaul.md) | `TestBacklogFillsNoBackhaulForLongerThanTheCenterTimeout` | `node` |
| [frozen-set-breaks-old-followers](bugs/fog-replication/frozen-set-breaks-old-followers.md) | `TestPeerOfTheFourthReleaseGetsNoFrozenSet` | `replication` |
| [full-disk-drops-export-link](bugs/export/full-disk-drops-export-link.md) | `TestMoveAfterAKilledExportOnAFullDiskRepeatsNoRow` | `export` |
| [full-disk-then-move](bugs/export/full-disk-then-move.md) | `TestFailedAppendLeavesTheDayFileUnchanged` | `export` |
| [gap-confirms-offset](bugs/meter-input/gap-confirms-offset.md) | `TestEnergyOfAGapConfirmsNoOffset` | `meterinput` |
| [gap-outlasts-spike](bugs/meter-input/gap-outlasts-spike.md) | `TestLongGapEndsNoSuspicion` | `meterinput` |
| [gateway-without-leader-serves-nobody](bugs/fog-replication/gateway-without-leader-serves-nobody.md) | `TestFollowerWithoutTheLeaderServesItsMeters`, `TestFollowerWithoutTheCenterAndTheLeaderRelaysForANewEpoch` | `simtest` |
| [header-without-wh](bugs/meter-input/header-without-wh.md) | `TestLinesUnderAHeaderWithOtherFieldsAreNotRecorded` | `meterinput` |
| [hidden-rows-spare-low-sample](bugs/meter-input/hidden-rows-spare-low-sample.md) | `TestStaleRowsAtTheEndOfAFileAreNoBaseline` | `meterinput` |
| [idle-register-refuses-forever](bugs/meter-input/idle-register-refuses-forever.md) | `TestNoTwoBadSamplesOfAnIdleRegisterCostOverADay`, `TestUsedRegisterThatIsStuckForDaysGivesNoWrongReading` | `meterinput` |
| [idle-register-suspicion](bugs/meter-input/idle-register-suspicion.md) | `TestSuspicionOfAnIdleExportRegister` | `meterinput` |
| [idle-spike-refuses-forever](bugs/meter-input/idle-spike-refuses-forever.md) | `TestRisingSpikeOfAnIdleExportDoesNotEndTheReadings`, `TestRisingSpikeOfAUsedExportCostsOnlyItsOwnReadings` | `meterinput` |
| [import-changes-rollup-outside-hold](bugs/restore/import-changes-rollup-outside-hold.md) | `TestCenterGrowthColdStartAndRestoreFromTheContinuousExport`, `TestImportChangesNoSiteOutsideAnOpenHold` | `operationstest`, `ledger` |
| [irregular-row-defeats-file-checks](bugs/meter-input/irregular-row-defeats-file-checks.md) | `TestMisleadingFileGivesOnlyTrueReadings`, `TestFailedReadLetsNoRegisterPassForReadings` | `meterinput` |
| [jump-before-low-run](bugs/meter-input/jump-before-low-run.md) | `TestLowSampleAfterAHighRunGivesNoWrongReading`, `TestJumpBeforeALongerLowRunGivesNoWrongReading` | `meterinput` |
| [kept-replica-relays-to-old-leader](bugs/fog-replication/kept-replica-relays-to-old-leader.md) | `TestFollowerWithoutTheCenterRelaysToTheCertifiedLeader` | `node` |
| [killed-export-then-move](bugs/export/killed-export-then-move.md) | `TestMoveAfterAKilledExportRepeatsNoRow` | `export` |
| [large-rising-spike-refuses-forever](bugs/meter-input/large-rising-spike-refuses-forever.md) | `TestNoRisingSpikeInLinesCostsOverADay` | `meterinput` |
| [large-row-disables-comma-check](bugs/meter-input/large-row-disables-comma-check.md) | `TestMisleadingFileGivesOnlyTrueReadings` | `meterinput` |
| [late-cancellation-retires-split](bugs/authority/late-cancellation-retires-split.md) | `TestCancellationThatIsSignedAfterItsSplitIsRefused` | `authority` |
| [late-reset-reopens-closure](bugs/authority/late-reset-reopens-closure.md) | `TestResetThatIsSignedLatePostponesNoClosure` | `authority` |
| [later-fault-lifts-gap-bounds](bugs/meter-input/later-fault-lifts-gap-bounds.md) | `TestFaultAfterAGapKeepsItsLowerBound` | `meterinput` |
| [later-removals-block-swap](bugs/authority/later-removals-block-swap.md) | `TestRemovalsAfterAnErasureBlockNoEarlierOne`, `TestRemovalCountsOnceItIsBroughtForwardBeforeTheErasure` | `authority` |
| [log-line-ends-meter](bugs/meter-input/log-line-ends-meter.md) | `TestOneBadLineCostsOneEventWithoutItsValue` | `meterinput` |
| [long-row-accepted](bugs/meter-input/long-row-accepted.md) | `TestMisleadingFileGivesOnlyTrueReadings`, `TestOrdinaryFileIsNotTakenForAMisleadingOne` | `meterinput` |
| [low-sample-refuses-true-rows](bugs/meter-input/low-sample-refuses-true-rows.md) | `TestLowSampleNearTheEndOfAFileCostsOnlyItsOwnReadings` | `meterinput` |
| [majority-waits-for-overdue-total](bugs/fog-replication/majority-waits-for-overdue-total.md) | `TestMajorityWithTheCenterReplacesAnUnmonitoredLeaderBeforeTheDeadline` | `simtest` |
| [majority-without-meters-keeps-mesh](bugs/fog-replication/majority-without-meters-keeps-mesh.md) | `TestReplicaBehindANATReplacesAMajorityWithoutMeters`, `TestReplicaWithTheMetersReplacesAMajorityWithoutThem` | `simtest` |
| [merge-after-renewal](bugs/authority/merge-after-renewal.md) | `TestMergeFollowsARenewalBeforeItsMetersUploadAKey` | `authority` |
| [merge-backfill-old-firmware](bugs/authority/merge-backfill-old-firmware.md) | `TestMergeOrSplitOfAnExpiredNeighborhoodFollowsItsRotation`, `TestEveryChangeBackfillsAnExpiredRoster` | `authority` |
| [minority-leaders-alternate](bugs/fog-replication/minority-leaders-alternate.md) | `TestMajorityBehindANATReplacesALeaderWithoutOne`, `TestTwoPairsOfReplicasBehindANATDoNotReplaceEachOther` | `simtest` |
| [missed-file-prevents-backfill](bugs/authority/missed-file-prevents-backfill.md) | `TestBackfillFollowsMissedAmendmentsAndReplacements` | `authority` |
| [missed-reset-marks-keys-stale](bugs/authority/missed-reset-marks-keys-stale.md) | `TestMissedResetMarksNoKeyOfAMissedEpochAsUsed` | `authority` |
| [missed-split-blocks-reset](bugs/authority/missed-split-blocks-reset.md) | `TestResetDiscardsAMissedSplit`, `TestResetDiscardsAMissedSplitOfTwoSources` | `authority` |
| [move-during-export-recovery](bugs/export/move-during-export-recovery.md) | `TestRestartAfterAKillReplacesNoDayFile`, `TestMoveAfterAKilledExportOnAFullDiskRepeatsNoRow` | `export` |
| [nat-follower-failure-after-failback](bugs/fog-replication/nat-follower-failure-after-failback.md) | `TestFailureOfAFollowerAfterAFailbackDelaysNoTotalBehindANAT` | `simtest` |
| [nat-informed-leader-omits-meters](bugs/fog-replication/nat-informed-leader-omits-meters.md) | `TestDisconnectedMajorityBehindANATWaitsForARecentMeter` | `simtest` |
| [nat-lone-leader-omits-receipted](bugs/fog-replication/nat-lone-leader-omits-receipted.md) | `TestRetriesReachALeaderWithoutFollowers`, `TestLoneLeaderBehindANATLeavesOutNoLiveMeter` | `simtest` |
| [nat-retries-avoid-leader](bugs/fog-replication/nat-retries-avoid-leader.md) | `TestRetriesReachALeaderWithoutFollowers`, `TestRotationWithStaleFollowersBehindANATOmitsNoMeter` | `simtest` |
| [new-register-drop-hidden](bugs/meter-input/new-register-drop-hidden.md) | `TestNewRegisterThatFailsGivesNoWrongReading` | `meterinput` |
| [offline-backup-prefers-stale-node](bugs/restore/offline-backup-prefers-stale-node.md) | `TestOfflineBackupOfARestoredNodeHasAHigherHistory` | `center` |
| [old-majority-returns](bugs/restore/old-majority-returns.md) | `TestSupersededCenterRefusesAFogNodeOfTheRestoredOne`, `TestPoolNeverReturnsToASupersededCenter` | `center`, `fog` |
| [open-file-drops-export-link](bugs/export/open-file-drops-export-link.md) | `TestMoveAfterAKilledExportOnAFullDiskRepeatsNoRow` | `export` |
| [outage-unanswered-manifests](bugs/roster-delivery/outage-unanswered-manifests.md) | `TestMetersPauseInACenterOutageAfterADroppedEpoch` | `simtest` |
| [p1-replacement](bugs/meter-input/p1-replacement.md) | `TestIdleTariffOfANewMeterDoesNotEndTheReadings` | `meterinput` |
| [pause-lost-at-new-epoch](bugs/fog-replication/pause-lost-at-new-epoch.md) | `TestEpochThatBeginsInACenterOutageLeavesOutNoPausedMeter`, `TestMeterThatJoinsInACenterOutageIsNotLeftOut` | `simtest` |
| [paused-center-delays-status](bugs/center/paused-center-delays-status.md) | `TestCenterGrowthColdStartAndRestoreFromTheContinuousExport` | `operationstest` |
| [paused-center-replays-change](bugs/center/paused-center-replays-change.md) | `TestDelayedChangeDoesNotReviveARevokedToken`, `TestDelayedMembershipChangeUndoesNoLaterOne` | `center` |
| [paused-meter-stale-manifest](bugs/roster-delivery/paused-meter-stale-manifest.md) | `TestDelayedManifestConfirmsNoLaterInterval`, `TestDelayedFogTimeDropsNoReading` | `meter` |
| [postponed-rewiring-dropped](bugs/sites/postponed-rewiring-dropped.md) | `TestPostponedSiteChangeIsKept` | `ledger` |
| [previous-archive-hides-removal](bugs/authority/previous-archive-hides-removal.md) | `TestCancellationBringsNoRemovalForwardPastTheRuleHolders`, `TestCommitteeOfAnArchiveOfVersionThreeOutlastsItsRoster` | `authority` |
| [previous-missed-file-lacks-backfill](bugs/authority/previous-missed-file-lacks-backfill.md) | `TestMigratedStepsEqualRecordedSteps`, `TestBackfillFollowsMissedAmendmentsOfVersionThree` | `authority` |
| [previous-missed-move-one-sided](bugs/authority/previous-missed-move-one-sided.md) | `TestMigratedStepsEqualRecordedSteps`, `TestMissedMoveOfVersionThreeIsCarriedOnlyWithBothSides` | `authority` |
| [put-back-file-truncated](bugs/export/put-back-file-truncated.md) | `TestRestartAfterAKillTruncatesNoFileThatWasPutBack` | `export` |
| [put-back-repeats-late-rows](bugs/export/put-back-repeats-late-rows.md) | `TestReturnOfADayFileRepeatsNoRowThatWasMovedDuringTheExport` | `export` |
| [queue-across-center-key-rotation](bugs/authority/queue-across-center-key-rotation.md) | `TestProposalsThatPredateTheCenterKeysGetThem`, `TestUnappliedRosterWithRevokedCenterKeysIsReplaced` | `authority` |
| [reading-in-duration-error](bugs/meter-input/reading-in-duration-error.md) | `TestRefusalDoesNotDependOnTheRefusedValue`, `TestMisplacedReadingIsInNoError` | `meter`, `meterinput` |
| [refused-split-blocks-source](bugs/authority/refused-split-blocks-source.md) | `TestRenewalDiscardsAMissedSplit` | `authority` |
| [register-offset-across-files](bugs/meter-input/register-offset-across-files.md) | `TestOffsetAcrossTwoFilesGivesNoWrongReading` | `meterinput` |
| [relay-misses-new-epoch](bugs/roster-delivery/relay-misses-new-epoch.md) | `TestRelayThatMissesTheNoticeOfAnEpochJoinsItsFirstTotal` | `simtest` |
| [renamed-holders-leave-early](bugs/authority/renamed-holders-leave-early.md) | `TestNoKeyLeavesUntilItsScheduledJoinUnderAnotherID` | `authority` |
| [renewal-after-long-expiry](bugs/authority/renewal-after-long-expiry.md) | `TestRunningMeterKeepsItsReadingsLongAfterTheExpiry`, `TestNewEpochExtendsAnExpiredRosterWithinTheLifetimeOfItsKeys` | `meter`, `authority` |
| [repeated-return-dropped](bugs/sites/repeated-return-dropped.md) | `TestRepeatedReturnBeforeItsTemporarySiteChangeIsKept`, `TestReturnAtTheTimeOfAWithdrawnSiteChangeIsKept` | `ledger` |
| [replaced-leader-keeps-meters](bugs/fog-replication/replaced-leader-keeps-meters.md) | `TestReplacedLeaderBehindANATStaysSilentAfterAFailback` | `simtest` |
| [replacement-outlasts-holder-rule](bugs/authority/replacement-outlasts-holder-rule.md) | `TestHoldersOfAnUnappliedEpochCountWhileItsReplacementHasTheirKeys` | `authority` |
| [resend-accepts-refused-registers](bugs/meter-input/resend-accepts-refused-registers.md) | `TestHighRunWithinABackfillGivesNoWrongReading`, `TestRestartsAndResendsGiveNoWrongReading` | `meterinput` |
| [reset-across-closure](bugs/authority/reset-across-closure.md) | `TestResetAfterAScheduledMergeCarriesNoMissedCancellation` | `authority` |
| [reset-cancels-applied-split](bugs/authority/reset-cancels-applied-split.md) | `TestResetCancelsAnAppliedSplit` | `authority` |
| [reset-changes-final-rollups](bugs/authority/reset-changes-final-rollups.md) | `TestResetAfterAForgedClosureReopensNoPastInterval` | `service` |
| [reset-keeps-closure](bugs/authority/reset-keeps-closure.md) | `TestResetCancelsBothSidesOfAMerge`, `TestResetIncludesANeighborhoodWithAScheduledClosure` | `authority` |
| [reset-lacks-backfill](bugs/authority/reset-lacks-backfill.md) | `TestResetBackfillsTheSourceOfAMissedMerge`, `TestResetBackfillsBeforeAnUnappliedRemoval` | `authority` |
| [reset-postpones-applied-merge](bugs/authority/reset-postpones-applied-merge.md) | `TestResetPostponesNoClosureOfAnAppliedMerge` | `authority` |
| [restart-before-first-ack](bugs/clocks/restart-before-first-ack.md) | `TestReadingOfARoundTripWaitsForItsOwnEpoch` | `meter` |
| [restart-restores-mislabelled-reading](bugs/clocks/restart-restores-mislabelled-reading.md) | `TestDroppedReadingIsRestoredOnlyIfBothClocksAgreeWithIt` | `meter` |
| [restart-revives-dropped-epoch](bugs/roster-delivery/restart-revives-dropped-epoch.md) | `TestReadingOfARoundTripWaitsForItsOwnEpoch` | `meter` |
| [restarted-fog-skips-copies](bugs/restore/restarted-fog-skips-copies.md) | `TestRestartedNodeFetchesTheCopiesThatItMissed`, `TestFogNodeGetsOnlyTheCopiesThatItLacks` | `outcomecopy`, `ledger` |
| [restore-after-two-replacements](bugs/restore/restore-after-two-replacements.md) | `TestConflictWithASuccessorNamesAWorkingRemedy` | `admin` |
| [restore-forgets-quarantine](bugs/restore/restore-forgets-quarantine.md) | `TestQuarantineOutlivesARestore`, `TestQuarantineOutlivesARestoreAndAFogRestart` | `node` |
| [restore-loses-late-key](bugs/restore/restore-loses-late-key.md) | `TestLateKeyOutlivesARestore`, `TestRefusedLateKeyBlocksNoTotal` | `node` |
| [restore-needs-every-center](bugs/restore/restore-needs-every-center.md) | `TestRestoredClusterStartsWithOneVoterAbsent`, `TestRestoredClusterCountsEmptyDisksAfterItsFirstCommit` | `memnode` |
| [restore-revives-split](bugs/restore/restore-revives-split.md) | `TestRestoreSkipsAMissedSplitAfterAMissedReset` | `authority` |
| [restore-skips-copy-backfill](bugs/restore/restore-skips-copy-backfill.md) | `TestNodeThatWasCutOffAcrossARestoreFetchesTheCopiesThatItMissed` | `outcomecopy` |
| [return-after-certificate-rotation](bugs/roster-delivery/return-after-certificate-rotation.md) | `TestMeterReturnsPastAnAmendmentUnderARevokedCertificate` | `meter` |
| [returned-follower-delays-total](bugs/fog-replication/returned-follower-delays-total.md) | `TestFailoverAfterAFollowersOwnOutageMeetsTheDeadline`, `TestReturnedFollowerMeetsTheDeadlineAfterATotalBelowItsFloor` | `simtest` |
| [revocation-after-interrupted-rotation](bugs/center/revocation-after-interrupted-rotation.md) | `TestKeyRotation` | `operationstest` |
| [rotation-after-expiry](bugs/authority/rotation-after-expiry.md) | `TestNewEpochLeavesNoFutureIntervalWithoutARoster` | `authority` |
| [round-trip-drops-late-readings](bugs/roster-delivery/round-trip-drops-late-readings.md) | `TestBacklogOfAFormerNeighborhoodIsReportedAfterAnEarlierSync` | `meter` |
| [round-trip-drops-readings](bugs/roster-delivery/round-trip-drops-readings.md) | `TestMeterReportsToANeighborhoodThatItJoinedAndLeftWhileDark`, `TestChangesAfterARoundTripLoseNoTotal` | `simtest` |
| [scheduled-closure-blocks-revocation](bugs/authority/scheduled-closure-blocks-revocation.md) | `TestRotationGivesAScheduledClosureTheCurrentCenterKeys` | `authority` |
| [scheduled-move-stale-route](bugs/roster-delivery/scheduled-move-stale-route.md) | `TestScheduledMoveOutlastsTheFogNodesOfItsDestination` | `simtest` |
| [second-restart-restores-reading](bugs/clocks/second-restart-restores-reading.md) | `TestDroppedReadingIsRestoredOnlyIfBothClocksAgreeWithIt` | `meter` |
| [second-restore-refuses-fog](bugs/restore/second-restore-refuses-fog.md) | `TestSecondRestoreAcceptsAFogNodeOfTheFirstUnderAFastClock` | `center` |
| [shared-keys-outlast-holder-rule](bugs/authority/shared-keys-outlast-holder-rule.md) | `TestRandomProposalsKeepThePrivacyLimits`, `TestHoldersCountWhileALaterEpochCanShareTheirKeys` | `authority` |
| [slow-backhaul-config-livelock](bugs/fog-replication/slow-backhaul-config-livelock.md) | `TestPoolTransfersALargeMessageOnceOnASlowBackhaul`, `TestPoolGivesUpARequestThatABusyNodeNeverAnswers` | `fog` |
| [slow-clock-revives-dropped-epoch](bugs/clocks/slow-clock-revives-dropped-epoch.md) | `TestReadingOfARoundTripWaitsForItsOwnEpoch` | `meter` |
| [slow-follower-blocks-totals](bugs/fog-replication/slow-follower-blocks-totals.md) | `TestChangeOfTheMeshDoesNotAwaitAFollowerThatIsAlreadyMerged`, `TestSeedsOfASlowMeshBehindANAT` | `node`, `simtest` |
| [split-blocks-rotation](bugs/authority/split-blocks-rotation.md) | `TestOutstandingSplitBlocksNoRotationOfItsSource` | `authority` |
| [stale-leader-drops-readings](bugs/roster-delivery/stale-leader-drops-readings.md) | `TestLeaderThatHasMissedAResetCostsNoReading`, `TestWrongEpochNeedsARecentResponseOfTheCenter` | `simtest`, `node` |
| [stale-register-file](bugs/meter-input/stale-register-file.md) | `TestFileThatRepeatsAnOldSampleForLongGivesNoWrongReading`, `TestRestartsAndResendsGiveNoWrongReading` | `meterinput` |
| [stalled-neighbor-delays-totals](bugs/collection/stalled-neighbor-delays-totals.md) | `TestStalledNeighborhoodDelaysNoOtherOfItsMesh` | `simtest` |
| `stalled-turns-starve-holders` | `TestStalledTotalsAskTheirReturnedHoldersBeforeTheSilentOnes` | `simtest` |
| [stored-rows-clear-low-run](bugs/meter-input/stored-rows-clear-low-run.md) | `TestSmallLowRunAfterALargeLoadGivesNoWrongReading` | `meterinput` |
| [thousands-point](bugs/meter-input/thousands-point.md) | `TestMisleadingFileGivesOnlyTrueReadings` | `meterinput` |
| [torn-line-ends-meter](bugs/meter-input/torn-line-ends-meter.md) | `TestHeaderAfterATornLineEndsNoInput` | `meterinput` |
| [torn-meter-sector](bugs/meter/torn-meter-sector.md) | `TestStateSurvivesATornSector`, `TestDamageToTheLogNeverUndoesACommit` | `meter` |
| [true-report-called-premature](bugs/clocks/true-report-called-premature.md) | `TestRestartAfterARefusalLeavesNoEvidence`, `TestReportsOutlastAStepBackOfMostClocks` | `meter`, `simtest` |
| [unchecked-middle-membership](bugs/authority/unchecked-middle-membership.md) | `TestPrecedingChangePassesSizeAndPeersBetweenScheduledChanges` | `authority` |
| [unfenced-leader-keeps-meters](bugs/fog-replication/unfenced-leader-keeps-meters.md) | `TestReplacedLeaderBehindANATStaysSilentIfItRegainsAFollower` | `simtest` |
| [unseen-register-drops](bugs/meter-input/unseen-register-drops.md) | `TestSuspicionOfAnIdleExportRegister` | `meterinput` |
| [upgrade-after-gap-refuses-forever](bugs/meter-input/upgrade-after-gap-refuses-forever.md) | `TestIdleRegisterOfVersion1IsSuspectOnlyAtAFault` | `meterinput` |
| `upgrade-with-pending-totals` | `TestRollingUpgrade` | `operationstest` |
| [upgraded-export-repeats-moved-days](bugs/export/upgraded-export-repeats-moved-days.md) | `TestContinuousExportRepeatsNoRowOfAMovedFile` | `export` |
| `verify-accepts-inflated-total` | `TestParseIntegerRefusesAnAmbiguousMark` | `table` |
| [verify-accepts-scaled-total](bugs/export/verify-accepts-scaled-total.md) | `TestParseIntegerRefusesAnAmbiguousMark` | `table` |
| [whole-cost-refuses-file](bugs/meter-input/whole-cost-refuses-file.md) | `TestOrdinaryFileIsNotTakenForAMisleadingOne` | `meterinput` |
| [window-ignores-longer-round-trip](bugs/collection/window-ignores-longer-round-trip.md) | `TestBacklogWindowGrowsAfterTheRoundTripHasGrown` | `node` |
| [withdrawn-return-undoes-change](bugs/sites/withdrawn-return-undoes-change.md) | `TestReturnOfATemporarySiteChangeCanBeWithdrawnOrPostponed` | `ledger` |
| [withdrawn-rewiring-returns](bugs/sites/withdrawn-rewiring-returns.md) | `TestWithdrawnSiteChangeUndoesNoLaterOne` | `ledger` |
