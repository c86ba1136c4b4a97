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
| [ambiguous-rows-spare-file](bug-ambiguous-rows-spare-file.md) | `TestMisleadingFileGivesOnlyTrueReadings` | `meterinput` |
| [backfill-enrolls-twice](bug-backfill-enrolls-twice.md) | `TestBackfillListsNoMeterOfAMissedMove` | `authority` |
| [backfill-omits-expired-dropouts](bug-backfill-omits-expired-dropouts.md) | `TestEmptyFogDiskGetsTheCopyOfARecentlyExpiredOutcome`, `TestInventoryListsTheOldestCopyThatTheCenterSends` | `ledger`, `outcomecopy` |
| [backfill-seats-carried-removals](bug-backfill-seats-carried-removals.md) | `TestBackfillLimitsTheSeatsOfMetersWhoseRemovalIsCarried` | `authority` |
| [backfill-spends-moved-key](bug-backfill-spends-moved-key.md) | `TestBackfillKeepsTheMembersFromBeforeAChange` | `authority` |
| [backlog-behind-late-reports](bug-backlog-behind-late-reports.md) | `TestBacklogOfAStalledSourceIsFetchedWithinAnInterval` | `simtest` |
| [bad-line-ends-meter](bug-bad-line-ends-meter.md) | `TestOneBadLineCostsOneEventWithoutItsValue` | `meterinput` |
| [bad-run-at-file-boundary](bug-bad-run-at-file-boundary.md) | `TestBadRunAtTheBoundaryOfTwoFilesGivesNoWrongReading`, `TestEndOfAFileCannotShowABadRunThatRises` | `meterinput` |
| [bad-run-at-file-start](bug-bad-run-at-file-start.md) | `TestBadRunAtTheStartOfASecondFileGivesNoWrongReading` | `meterinput` |
| [cancellation-advances-join](bug-cancellation-advances-join.md) | `TestCancellationBringsNoSecondMoveBeforeTheExpiryOfTheFirstSource` | `authority` |
| [cancelled-closure-lacks-backfill](bug-cancelled-closure-lacks-backfill.md) | `TestCancellationOfAClosureBackfillsTheExpiredRoster` | `authority` |
| [cancelled-split-applies-one-side](bug-cancelled-split-applies-one-side.md) | `TestSplitFileChangesNothingAfterItsCancellation`, `TestRestoreSkipsADiscardedSplit` | `authority`, `enrollment` |
| [client-keeps-replaced-ca](bug-client-keeps-replaced-ca.md) | `TestPoolFollowsItsCAFile` | `failover` |
| [closed-event-pipe](bug-closed-event-pipe.md) | `TestP1TelegramsGiveExactTotals` | `operationstest` |
| [closed-neighborhood-reopens](bug-closed-neighborhood-reopens.md) | `TestNextCertificateReopensNoNeighborhood`, `TestNextCertificateRevivesNoEpochOfACancelledNeighborhood` | `authority` |
| [closure-cannot-be-cancelled](bug-closure-cannot-be-cancelled.md) | `TestNextKeysOutlastAClosureThatSupersedesTheirRoster`, `TestClosureThatSupersedesARenewalCanBeCancelled` | `service`, `authority` |
| [concurrent-center-changes](bug-concurrent-center-changes.md) | `TestChangeKeepsThoseSinceTheDirectoryWasOpened`, `TestConcurrentChangesAreSerialized` | `provision` |
| [concurrent-fog-replacements](bug-concurrent-fog-replacements.md) | `TestConcurrentlyAddedFogNodesGetDistinctNumbers` | `provision` |
| [concurrent-mesh-changes](bug-concurrent-mesh-changes.md) | `TestMeshChangeFromAStaleRecordIsRefused`, `TestCenterGrowthColdStartAndRestoreFromTheContinuousExport` | `ledger`, `operationstest` |
| [concurrent-token-creation](bug-concurrent-token-creation.md) | `TestSecondTokenOfANameDoesNotReplaceTheFirst` | `ledger` |
| [dark-meter-refuses-backfill](bug-dark-meter-refuses-backfill.md) | `TestRenewalAfterTheDefaultValidityLeavesNoIntervalWithoutARoster` | `authority` |
| [discarded-split-blocks-earlier-change](bug-discarded-split-blocks-earlier-change.md) | `TestChangeCanPrecedeTheDiscardingOfASplit` | `authority` |
| [dismissed-hold-skips-copies](bug-dismissed-hold-skips-copies.md) | `TestRestoreAsksForTheCopiesOfADismissedHold` | `ledger` |
| [downtime-hides-correction](bug-downtime-hides-correction.md) | `TestDowntimeDoesNotCancelTheCorrectionOfAFastClock`, `TestTrueReadingWithoutAnEarlierAckOutlastsACorrectionWithoutPower` | `meter` |
| [duplicate-row-in-repeated-hour](bug-duplicate-row-in-repeated-hour.md) | `TestRepeatedHourIsResolvedByTheOrderOfTheRows` | `meterinput` |
| [early-register-line](bug-early-register-line.md) | `TestRegisterLineOfTheNextCloseIsRefused` | `meterinput` |
| [export-exits-after-rewind](bug-export-exits-after-rewind.md) | `TestContinuousExportWaitsThroughAnOutageAfterARewind` | `export` |
| [export-exits-on-new-urls](bug-export-exits-on-new-urls.md) | `TestExportFollowsNewURLsThroughAnOutageWithoutItsTokenFile` | `fogsum` |
| [export-spins-on-disk-error](bug-export-spins-on-disk-error.md) | `TestContinuousExportEndsOnALocalError` | `export` |
| [extension-bypasses-closure-rule](bug-extension-bypasses-closure-rule.md) | `TestExtensionPostponesNoErasureOnWhichARemovalRelies` | `authority` |
| [extension-spends-next-key](bug-extension-spends-next-key.md) | `TestExtensionSpendsNoKeyThatTheNextEpochOutlasts` | `authority` |
| [fast-boot-drops-backlog](bug-fast-boot-drops-backlog.md) | `TestFastBootAfterALongDowntimeLeavesNoEvidence`, `TestFinalAckOfAnEarlierStartProvesAReadingDue` | `meter` |
| [finer-rows-recorded](bug-finer-rows-recorded.md) | `TestMisleadingFileGivesOnlyTrueReadings` | `meterinput` |
| [follower-trusts-leader-without-center](bug-follower-trusts-leader-without-center.md) | `TestOnlyReplicaWithTheCenterTakesOverForAnOverdueTotal` | `simtest` |
| [followers-ignore-moved-meter](bug-followers-ignore-moved-meter.md) | `TestMeterThatReachesOnlyFollowersFindsAMoveAfterItsEpochIsDropped` | `simtest` |
| [followers-ignore-new-neighborhood](bug-followers-ignore-new-neighborhood.md) | `TestFollowersWithoutTheCenterRelayForANewNeighborhood`, `TestFollowerLearnsOfANeighborhoodOnlyFromItsNewestCertifiedLeader` | `simtest`, `node` |
| [forwarder-drops-new-neighborhood](bug-forwarder-drops-new-neighborhood.md) | `TestReplicaWithoutTheCenterForwardsForANewNeighborhood` | `simtest` |
| [freezes-fill-slow-backhaul](bug-freezes-fill-slow-backhaul.md) | `TestBacklogFillsNoBackhaulForLongerThanTheCenterTimeout` | `node` |
| [frozen-set-breaks-old-followers](bug-frozen-set-breaks-old-followers.md) | `TestPeerOfTheFourthReleaseGetsNoFrozenSet` | `replication` |
| [full-disk-drops-export-link](bug-full-disk-drops-export-link.md) | `TestMoveAfterAKilledExportOnAFullDiskRepeatsNoRow` | `export` |
| [full-disk-then-move](bug-full-disk-then-move.md) | `TestFailedAppendLeavesTheDayFileUnchanged` | `export` |
| [gap-confirms-offset](bug-gap-confirms-offset.md) | `TestEnergyOfAGapConfirmsNoOffset` | `meterinput` |
| [gap-outlasts-spike](bug-gap-outlasts-spike.md) | `TestLongGapEndsNoSuspicion` | `meterinput` |
| [gateway-without-leader-serves-nobody](bug-gateway-without-leader-serves-nobody.md) | `TestFollowerWithoutTheLeaderServesItsMeters`, `TestFollowerWithoutTheCenterAndTheLeaderRelaysForANewEpoch` | `simtest` |
| [header-without-wh](bug-header-without-wh.md) | `TestLinesUnderAHeaderWithOtherFieldsAreNotRecorded` | `meterinput` |
| [hidden-rows-spare-low-sample](bug-hidden-rows-spare-low-sample.md) | `TestStaleRowsAtTheEndOfAFileAreNoBaseline` | `meterinput` |
| [idle-register-refuses-forever](bug-idle-register-refuses-forever.md) | `TestNoTwoBadSamplesOfAnIdleRegisterCostOverADay`, `TestUsedRegisterThatIsStuckForDaysGivesNoWrongReading` | `meterinput` |
| [idle-register-suspicion](bug-idle-register-suspicion.md) | `TestSuspicionOfAnIdleExportRegister` | `meterinput` |
| [idle-spike-refuses-forever](bug-idle-spike-refuses-forever.md) | `TestRisingSpikeOfAnIdleExportDoesNotEndTheReadings`, `TestRisingSpikeOfAUsedExportCostsOnlyItsOwnReadings` | `meterinput` |
| [import-changes-rollup-outside-hold](bug-import-changes-rollup-outside-hold.md) | `TestCenterGrowthColdStartAndRestoreFromTheContinuousExport`, `TestImportChangesNoSiteOutsideAnOpenHold` | `operationstest`, `ledger` |
| [irregular-row-defeats-file-checks](bug-irregular-row-defeats-file-checks.md) | `TestMisleadingFileGivesOnlyTrueReadings`, `TestFailedReadLetsNoRegisterPassForReadings` | `meterinput` |
| [jump-before-low-run](bug-jump-before-low-run.md) | `TestLowSampleAfterAHighRunGivesNoWrongReading`, `TestJumpBeforeALongerLowRunGivesNoWrongReading` | `meterinput` |
| [kept-replica-relays-to-old-leader](bug-kept-replica-relays-to-old-leader.md) | `TestFollowerWithoutTheCenterRelaysToTheCertifiedLeader` | `node` |
| [killed-export-then-move](bug-killed-export-then-move.md) | `TestMoveAfterAKilledExportRepeatsNoRow` | `export` |
| [large-rising-spike-refuses-forever](bug-large-rising-spike-refuses-forever.md) | `TestNoRisingSpikeInLinesCostsOverADay` | `meterinput` |
| [large-row-disables-comma-check](bug-large-row-disables-comma-check.md) | `TestMisleadingFileGivesOnlyTrueReadings` | `meterinput` |
| [late-cancellation-retires-split](bug-late-cancellation-retires-split.md) | `TestCancellationThatIsSignedAfterItsSplitIsRefused` | `authority` |
| [late-reset-reopens-closure](bug-late-reset-reopens-closure.md) | `TestResetThatIsSignedLatePostponesNoClosure` | `authority` |
| [later-fault-lifts-gap-bounds](bug-later-fault-lifts-gap-bounds.md) | `TestFaultAfterAGapKeepsItsLowerBound` | `meterinput` |
| [later-removals-block-swap](bug-later-removals-block-swap.md) | `TestRemovalsAfterAnErasureBlockNoEarlierOne`, `TestRemovalCountsOnceItIsBroughtForwardBeforeTheErasure` | `authority` |
| [log-line-ends-meter](bug-log-line-ends-meter.md) | `TestOneBadLineCostsOneEventWithoutItsValue` | `meterinput` |
| [long-row-accepted](bug-long-row-accepted.md) | `TestMisleadingFileGivesOnlyTrueReadings`, `TestOrdinaryFileIsNotTakenForAMisleadingOne` | `meterinput` |
| [low-sample-refuses-true-rows](bug-low-sample-refuses-true-rows.md) | `TestLowSampleNearTheEndOfAFileCostsOnlyItsOwnReadings` | `meterinput` |
| [majority-waits-for-overdue-total](bug-majority-waits-for-overdue-total.md) | `TestMajorityWithTheCenterReplacesAnUnmonitoredLeaderBeforeTheDeadline` | `simtest` |
| [majority-without-meters-keeps-mesh](bug-majority-without-meters-keeps-mesh.md) | `TestReplicaBehindANATReplacesAMajorityWithoutMeters`, `TestReplicaWithTheMetersReplacesAMajorityWithoutThem` | `simtest` |
| [merge-after-renewal](bug-merge-after-renewal.md) | `TestMergeFollowsARenewalBeforeItsMetersUploadAKey` | `authority` |
| [merge-backfill-old-firmware](bug-merge-backfill-old-firmware.md) | `TestMergeOrSplitOfAnExpiredNeighborhoodFollowsItsRotation`, `TestEveryChangeBackfillsAnExpiredRoster` | `authority` |
| [minority-leaders-alternate](bug-minority-leaders-alternate.md) | `TestMajorityBehindANATReplacesALeaderWithoutOne`, `TestTwoPairsOfReplicasBehindANATDoNotReplaceEachOther` | `simtest` |
| [missed-file-prevents-backfill](bug-missed-file-prevents-backfill.md) | `TestBackfillFollowsMissedAmendmentsAndReplacements` | `authority` |
| [missed-reset-marks-keys-stale](bug-missed-reset-marks-keys-stale.md) | `TestMissedResetMarksNoKeyOfAMissedEpochAsUsed` | `authority` |
| [missed-split-blocks-reset](bug-missed-split-blocks-reset.md) | `TestResetDiscardsAMissedSplit`, `TestResetDiscardsAMissedSplitOfTwoSources` | `authority` |
| [move-during-export-recovery](bug-move-during-export-recovery.md) | `TestRestartAfterAKillReplacesNoDayFile`, `TestMoveAfterAKilledExportOnAFullDiskRepeatsNoRow` | `export` |
| [nat-follower-failure-after-failback](bug-nat-follower-failure-after-failback.md) | `TestFailureOfAFollowerAfterAFailbackDelaysNoTotalBehindANAT` | `simtest` |
| [nat-informed-leader-omits-meters](bug-nat-informed-leader-omits-meters.md) | `TestDisconnectedMajorityBehindANATWaitsForARecentMeter` | `simtest` |
| [nat-lone-leader-omits-receipted](bug-nat-lone-leader-omits-receipted.md) | `TestRetriesReachALeaderWithoutFollowers`, `TestLoneLeaderBehindANATLeavesOutNoLiveMeter` | `simtest` |
| [nat-retries-avoid-leader](bug-nat-retries-avoid-leader.md) | `TestRetriesReachALeaderWithoutFollowers`, `TestRotationWithStaleFollowersBehindANATOmitsNoMeter` | `simtest` |
| [new-register-drop-hidden](bug-new-register-drop-hidden.md) | `TestNewRegisterThatFailsGivesNoWrongReading` | `meterinput` |
| [offline-backup-prefers-stale-node](bug-offline-backup-prefers-stale-node.md) | `TestOfflineBackupOfARestoredNodeHasAHigherHistory` | `center` |
| [old-majority-returns](bug-old-majority-returns.md) | `TestSupersededCenterRefusesAFogNodeOfTheRestoredOne`, `TestPoolNeverReturnsToASupersededCenter` | `center`, `fog` |
| [open-file-drops-export-link](bug-open-file-drops-export-link.md) | `TestMoveAfterAKilledExportOnAFullDiskRepeatsNoRow` | `export` |
| [outage-unanswered-manifests](bug-outage-unanswered-manifests.md) | `TestMetersPauseInACenterOutageAfterADroppedEpoch` | `simtest` |
| [p1-replacement](bug-p1-replacement.md) | `TestIdleTariffOfANewMeterDoesNotEndTheReadings` | `meterinput` |
| [pause-lost-at-new-epoch](bug-pause-lost-at-new-epoch.md) | `TestEpochThatBeginsInACenterOutageLeavesOutNoPausedMeter`, `TestMeterThatJoinsInACenterOutageIsNotLeftOut` | `simtest` |
| [paused-center-delays-status](bug-paused-center-delays-status.md) | `TestCenterGrowthColdStartAndRestoreFromTheContinuousExport` | `operationstest` |
| [paused-center-replays-change](bug-paused-center-replays-change.md) | `TestDelayedChangeDoesNotReviveARevokedToken`, `TestDelayedMembershipChangeUndoesNoLaterOne` | `center` |
| [paused-meter-stale-manifest](bug-paused-meter-stale-manifest.md) | `TestDelayedManifestConfirmsNoLaterInterval`, `TestDelayedFogTimeDropsNoReading` | `meter` |
| [postponed-rewiring-dropped](bug-postponed-rewiring-dropped.md) | `TestPostponedSiteChangeIsKept` | `ledger` |
| [previous-archive-hides-removal](bug-previous-archive-hides-removal.md) | `TestCancellationBringsNoRemovalForwardPastTheRuleHolders`, `TestCommitteeOfAnArchiveOfVersionThreeOutlastsItsRoster` | `authority` |
| [previous-missed-file-lacks-backfill](bug-previous-missed-file-lacks-backfill.md) | `TestMigratedStepsEqualRecordedSteps`, `TestBackfillFollowsMissedAmendmentsOfVersionThree` | `authority` |
| [previous-missed-move-one-sided](bug-previous-missed-move-one-sided.md) | `TestMigratedStepsEqualRecordedSteps`, `TestMissedMoveOfVersionThreeIsCarriedOnlyWithBothSides` | `authority` |
| [put-back-file-truncated](bug-put-back-file-truncated.md) | `TestRestartAfterAKillTruncatesNoFileThatWasPutBack` | `export` |
| [put-back-repeats-late-rows](bug-put-back-repeats-late-rows.md) | `TestReturnOfADayFileRepeatsNoRowThatWasMovedDuringTheExport` | `export` |
| [queue-across-center-key-rotation](bug-queue-across-center-key-rotation.md) | `TestProposalsThatPredateTheCenterKeysGetThem`, `TestUnappliedRosterWithRevokedCenterKeysIsReplaced` | `authority` |
| [reading-in-duration-error](bug-reading-in-duration-error.md) | `TestRefusalDoesNotDependOnTheRefusedValue`, `TestMisplacedReadingIsInNoError` | `meter`, `meterinput` |
| [refused-split-blocks-source](bug-refused-split-blocks-source.md) | `TestRenewalDiscardsAMissedSplit` | `authority` |
| [register-offset-across-files](bug-register-offset-across-files.md) | `TestOffsetAcrossTwoFilesGivesNoWrongReading` | `meterinput` |
| [relay-misses-new-epoch](bug-relay-misses-new-epoch.md) | `TestRelayThatMissesTheNoticeOfAnEpochJoinsItsFirstTotal` | `simtest` |
| [renamed-holders-leave-early](bug-renamed-holders-leave-early.md) | `TestNoKeyLeavesUntilItsScheduledJoinUnderAnotherID` | `authority` |
| [renewal-after-long-expiry](bug-renewal-after-long-expiry.md) | `TestRunningMeterKeepsItsReadingsLongAfterTheExpiry`, `TestNewEpochExtendsAnExpiredRosterWithinTheLifetimeOfItsKeys` | `meter`, `authority` |
| [repeated-return-dropped](bug-repeated-return-dropped.md) | `TestRepeatedReturnBeforeItsTemporarySiteChangeIsKept`, `TestReturnAtTheTimeOfAWithdrawnSiteChangeIsKept` | `ledger` |
| [replaced-leader-keeps-meters](bug-replaced-leader-keeps-meters.md) | `TestReplacedLeaderBehindANATStaysSilentAfterAFailback` | `simtest` |
| [replacement-outlasts-holder-rule](bug-replacement-outlasts-holder-rule.md) | `TestHoldersOfAnUnappliedEpochCountWhileItsReplacementHasTheirKeys` | `authority` |
| [resend-accepts-refused-registers](bug-resend-accepts-refused-registers.md) | `TestHighRunWithinABackfillGivesNoWrongReading`, `TestRestartsAndResendsGiveNoWrongReading` | `meterinput` |
| [reset-across-closure](bug-reset-across-closure.md) | `TestResetAfterAScheduledMergeCarriesNoMissedCancellation` | `authority` |
| [reset-cancels-applied-split](bug-reset-cancels-applied-split.md) | `TestResetCancelsAnAppliedSplit` | `authority` |
| [reset-changes-final-rollups](bug-reset-changes-final-rollups.md) | `TestResetAfterAForgedClosureReopensNoPastInterval` | `service` |
| [reset-keeps-closure](bug-reset-keeps-closure.md) | `TestResetCancelsBothSidesOfAMerge`, `TestResetIncludesANeighborhoodWithAScheduledClosure` | `authority` |
| [reset-lacks-backfill](bug-reset-lacks-backfill.md) | `TestResetBackfillsTheSourceOfAMissedMerge`, `TestResetBackfillsBeforeAnUnappliedRemoval` | `authority` |
| [reset-postpones-applied-merge](bug-reset-postpones-applied-merge.md) | `TestResetPostponesNoClosureOfAnAppliedMerge` | `authority` |
| [restart-before-first-ack](bug-restart-before-first-ack.md) | `TestReadingOfARoundTripWaitsForItsOwnEpoch` | `meter` |
| [restart-restores-mislabelled-reading](bug-restart-restores-mislabelled-reading.md) | `TestDroppedReadingIsRestoredOnlyIfBothClocksAgreeWithIt` | `meter` |
| [restart-revives-dropped-epoch](bug-restart-revives-dropped-epoch.md) | `TestReadingOfARoundTripWaitsForItsOwnEpoch` | `meter` |
| [restarted-fog-skips-copies](bug-restarted-fog-skips-copies.md) | `TestRestartedNodeFetchesTheCopiesThatItMissed`, `TestFogNodeGetsOnlyTheCopiesThatItLacks` | `outcomecopy`, `ledger` |
| [restore-after-two-replacements](bug-restore-after-two-replacements.md) | `TestConflictWithASuccessorNamesAWorkingRemedy` | `admin` |
| [restore-forgets-quarantine](bug-restore-forgets-quarantine.md) | `TestQuarantineOutlivesARestore`, `TestQuarantineOutlivesARestoreAndAFogRestart` | `node` |
| [restore-loses-late-key](bug-restore-loses-late-key.md) | `TestLateKeyOutlivesARestore`, `TestRefusedLateKeyBlocksNoTotal` | `node` |
| [restore-needs-every-center](bug-restore-needs-every-center.md) | `TestRestoredClusterStartsWithOneVoterAbsent`, `TestRestoredClusterCountsEmptyDisksAfterItsFirstCommit` | `memnode` |
| [restore-revives-split](bug-restore-revives-split.md) | `TestRestoreSkipsAMissedSplitAfterAMissedReset` | `authority` |
| [restore-skips-copy-backfill](bug-restore-skips-copy-backfill.md) | `TestNodeThatWasCutOffAcrossARestoreFetchesTheCopiesThatItMissed` | `outcomecopy` |
| [return-after-certificate-rotation](bug-return-after-certificate-rotation.md) | `TestMeterReturnsPastAnAmendmentUnderARevokedCertificate` | `meter` |
| [returned-follower-delays-total](bug-returned-follower-delays-total.md) | `TestFailoverAfterAFollowersOwnOutageMeetsTheDeadline`, `TestReturnedFollowerMeetsTheDeadlineAfterATotalBelowItsFloor` | `simtest` |
| [revocation-after-interrupted-rotation](bug-revocation-after-interrupted-rotation.md) | `TestKeyRotation` | `operationstest` |
| [rotation-after-expiry](bug-rotation-after-expiry.md) | `TestNewEpochLeavesNoFutureIntervalWithoutARoster` | `authority` |
| [round-trip-drops-late-readings](bug-round-trip-drops-late-readings.md) | `TestBacklogOfAFormerNeighborhoodIsReportedAfterAnEarlierSync` | `meter` |
| [round-trip-drops-readings](bug-round-trip-drops-readings.md) | `TestMeterReportsToANeighborhoodThatItJoinedAndLeftWhileDark`, `TestChangesAfterARoundTripLoseNoTotal` | `simtest` |
| [scheduled-closure-blocks-revocation](bug-scheduled-closure-blocks-revocation.md) | `TestRotationGivesAScheduledClosureTheCurrentCenterKeys` | `authority` |
| [scheduled-move-stale-route](bug-scheduled-move-stale-route.md) | `TestScheduledMoveOutlastsTheFogNodesOfItsDestination` | `simtest` |
| [second-restart-restores-reading](bug-second-restart-restores-reading.md) | `TestDroppedReadingIsRestoredOnlyIfBothClocksAgreeWithIt` | `meter` |
| [second-restore-refuses-fog](bug-second-restore-refuses-fog.md) | `TestSecondRestoreAcceptsAFogNodeOfTheFirstUnderAFastClock` | `center` |
| [shared-keys-outlast-holder-rule](bug-shared-keys-outlast-holder-rule.md) | `TestRandomProposalsKeepThePrivacyLimits`, `TestHoldersCountWhileALaterEpochCanShareTheirKeys` | `authority` |
| [slow-backhaul-config-livelock](bug-slow-backhaul-config-livelock.md) | `TestPoolTransfersALargeMessageOnceOnASlowBackhaul`, `TestPoolGivesUpARequestThatABusyNodeNeverAnswers` | `fog` |
| [slow-clock-revives-dropped-epoch](bug-slow-clock-revives-dropped-epoch.md) | `TestReadingOfARoundTripWaitsForItsOwnEpoch` | `meter` |
| [slow-follower-blocks-totals](bug-slow-follower-blocks-totals.md) | `TestChangeOfTheMeshDoesNotAwaitAFollowerThatIsAlreadyMerged`, `TestSeedsOfASlowMeshBehindANAT` | `node`, `simtest` |
| [split-blocks-rotation](bug-split-blocks-rotation.md) | `TestOutstandingSplitBlocksNoRotationOfItsSource` | `authority` |
| [stale-leader-drops-readings](bug-stale-leader-drops-readings.md) | `TestLeaderThatHasMissedAResetCostsNoReading`, `TestWrongEpochNeedsARecentResponseOfTheCenter` | `simtest`, `node` |
| [stale-register-file](bug-stale-register-file.md) | `TestFileThatRepeatsAnOldSampleForLongGivesNoWrongReading`, `TestRestartsAndResendsGiveNoWrongReading` | `meterinput` |
| [stalled-neighbor-delays-totals](bug-stalled-neighbor-delays-totals.md) | `TestStalledNeighborhoodDelaysNoOtherOfItsMesh` | `simtest` |
| `stalled-turns-starve-holders` | `TestStalledTotalsAskTheirReturnedHoldersBeforeTheSilentOnes` | `simtest` |
| [stored-rows-clear-low-run](bug-stored-rows-clear-low-run.md) | `TestSmallLowRunAfterALargeLoadGivesNoWrongReading` | `meterinput` |
| [thousands-point](bug-thousands-point.md) | `TestMisleadingFileGivesOnlyTrueReadings` | `meterinput` |
| [torn-line-ends-meter](bug-torn-line-ends-meter.md) | `TestHeaderAfterATornLineEndsNoInput` | `meterinput` |
| [torn-meter-sector](bug-torn-meter-sector.md) | `TestStateSurvivesATornSector`, `TestDamageToTheLogNeverUndoesACommit` | `meter` |
| [true-report-called-premature](bug-true-report-called-premature.md) | `TestRestartAfterARefusalLeavesNoEvidence`, `TestReportsOutlastAStepBackOfMostClocks` | `meter`, `simtest` |
| [unchecked-middle-membership](bug-unchecked-middle-membership.md) | `TestPrecedingChangePassesSizeAndPeersBetweenScheduledChanges` | `authority` |
| [unfenced-leader-keeps-meters](bug-unfenced-leader-keeps-meters.md) | `TestReplacedLeaderBehindANATStaysSilentIfItRegainsAFollower` | `simtest` |
| [unseen-register-drops](bug-unseen-register-drops.md) | `TestSuspicionOfAnIdleExportRegister` | `meterinput` |
| [upgrade-after-gap-refuses-forever](bug-upgrade-after-gap-refuses-forever.md) | `TestIdleRegisterOfVersion1IsSuspectOnlyAtAFault` | `meterinput` |
| `upgrade-with-pending-totals` | `TestRollingUpgrade` | `operationstest` |
| [upgraded-export-repeats-moved-days](bug-upgraded-export-repeats-moved-days.md) | `TestContinuousExportRepeatsNoRowOfAMovedFile` | `export` |
| `verify-accepts-inflated-total` | `TestParseIntegerRefusesAnAmbiguousMark` | `table` |
| [verify-accepts-scaled-total](bug-verify-accepts-scaled-total.md) | `TestParseIntegerRefusesAnAmbiguousMark` | `table` |
| [whole-cost-refuses-file](bug-whole-cost-refuses-file.md) | `TestOrdinaryFileIsNotTakenForAMisleadingOne` | `meterinput` |
| [window-ignores-longer-round-trip](bug-window-ignores-longer-round-trip.md) | `TestBacklogWindowGrowsAfterTheRoundTripHasGrown` | `node` |
| [withdrawn-return-undoes-change](bug-withdrawn-return-undoes-change.md) | `TestReturnOfATemporarySiteChangeCanBeWithdrawnOrPostponed` | `ledger` |
| [withdrawn-rewiring-returns](bug-withdrawn-rewiring-returns.md) | `TestWithdrawnSiteChangeUndoesNoLaterOne` | `ledger` |
