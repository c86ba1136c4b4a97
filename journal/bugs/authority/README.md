# Bugs: the authority and the planner

| Entry | Bug |
| --- | --- |
| [applied-rotation-returns-to-queue](applied-rotation-returns-to-queue.md) | An applied rotation returned to the queue |
| [apply-accepts-revoked-key](apply-accepts-revoked-key.md) | The center accepted a roster with its revoked keys |
| [authority-clock-erases-epoch](authority-clock-erases-epoch.md) | One signing with the authority's clock ahead made all meters erase the epoch in force |
| [authority-holder-limit-bypass](authority-holder-limit-bypass.md) | The authority signed the removal of 12 of 64 holders without an exception |
| [backfill-enrolls-twice](backfill-enrolls-twice.md) | A backfill enrolled a meter in two neighborhoods |
| [backfill-holders-outlast-rule](backfill-holders-outlast-rule.md) | A backfill's holders kept their keys after the rule `holders` had released them |
| [backfill-omits-expired-dropouts](backfill-omits-expired-dropouts.md) | A new fog disk got no copy of a dropout that had just expired |
| [backfill-seats-carried-removals](backfill-seats-carried-removals.md) | Up to 12 holders of a backfill could retire without an exception |
| [backfill-spends-moved-key](backfill-spends-moved-key.md) | A meter with earlier firmware never arrived from an expired neighborhood |
| [cancellation-advances-join](cancellation-advances-join.md) | A cancellation brought a second move forward without the rule `overlap` |
| [cancellation-hides-removal](cancellation-hides-removal.md) | A cancellation hid a removal or a move from the rules |
| [cancelled-closure-lacks-backfill](cancelled-closure-lacks-backfill.md) | The cancellation of an expired neighborhood's closure had no backfill |
| [cancelled-split-applies-one-side](cancelled-split-applies-one-side.md) | The file of a cancelled split was half applied after its cancellation |
| [cancelled-split-stays-queued](cancelled-split-stays-queued.md) | The proposal of a cancelled split stayed in the planner's queue |
| [closed-neighborhood-reopens](closed-neighborhood-reopens.md) | A closed neighborhood reopened under the authority's next certificate |
| [closure-cannot-be-cancelled](closure-cannot-be-cancelled.md) | A closure that superseded a renewal could not be cancelled |
| [deputy-signs-with-old-archive](deputy-signs-with-old-archive.md) | A deputy signed with an outdated archive |
| [discarded-split-blocks-earlier-change](discarded-split-blocks-earlier-change.md) | A discarded split blocked an earlier reset or rotation of its source |
| [distant-reset-leaves-gap](distant-reset-leaves-gap.md) | A reset long after the roster's expiry left a gap |
| [expired-roster-cannot-be-extended](expired-roster-cannot-be-extended.md) | The totals between an expiry and the next epoch were lost |
| [expired-roster-without-backfill](expired-roster-without-backfill.md) | A reset, a closure or a large removal lost the totals since an expiry |
| [explain-blames-refusing-meters](explain-blames-refusing-meters.md) | `explain` advised retiring meters that refused their roster |
| [extension-bypasses-closure-rule](extension-bypasses-closure-rule.md) | An extension bypassed the rules `closure` and `holders` |
| [extension-spends-next-key](extension-spends-next-key.md) | The extension of an expired roster spent a key of the next epoch |
| [inverse-label-is-dropped](inverse-label-is-dropped.md) | The inverse of a signed label change had no effect |
| [large-retirement-cannot-be-undone](large-retirement-cannot-be-undone.md) | A retirement of over a tenth could not be undone |
| [late-cancellation-retires-split](late-cancellation-retires-split.md) | A split's cancellation that was signed late retired the split's meters |
| [late-closure-lacks-backfill](late-closure-lacks-backfill.md) | A closure over 7 days after an expiry lost totals without a refusal |
| [late-reset-reopens-closure](late-reset-reopens-closure.md) | A reset that was signed late reopened a closed neighborhood |
| [later-file-lacks-extension](later-file-lacks-extension.md) | A later signed file lacked an unapplied extension |
| [later-removals-block-swap](later-removals-block-swap.md) | Removals after an erasure made an earlier one need an exception |
| [merge-after-renewal](merge-after-renewal.md) | A merge waits for keys after a renewal |
| [merge-after-renewal-strands-meters](merge-after-renewal-strands-meters.md) | A merge soon after a renewal withheld every total of its destination |
| [merge-backfill-old-firmware](merge-backfill-old-firmware.md) | A merge of an expired neighborhood stopped the totals of its destination |
| [merge-cancellation-lacks-keys](merge-cancellation-lacks-keys.md) | A merge could not be cancelled soon after it was applied |
| [meter-returns-after-weeks-of-moves](meter-returns-after-weeks-of-moves.md) | A meter that returns after weeks of moves can miss its neighborhood |
| [missed-file-postpones-weeks](missed-file-postpones-weeks.md) | After a missed file, a scheduled retirement postponed the next change by weeks |
| [missed-file-prevents-backfill](missed-file-prevents-backfill.md) | One missed file prevented the backfill of an expired roster |
| [missed-merge-blocks-renewal](missed-merge-blocks-renewal.md) | After a missed merge, the authority refused the whole fleet's renewal |
| [missed-reset-marks-keys-stale](missed-reset-marks-keys-stale.md) | A missed reset after a missed epoch blocked each renewal |
| [missed-split-blocks-reset](missed-split-blocks-reset.md) | After a missed split, the center refused every reset of its source |
| [move-from-expired-roster-bypasses-holders](move-from-expired-roster-bypasses-holders.md) | A move out of an expired roster bypassed the rule `holders` |
| [null-becomes-an-id](null-becomes-an-id.md) | A database's `NULL` became a permanent ID |
| [one-sided-move](one-sided-move.md) | A later signed file carried one side of a move |
| [phase-letter-depends-on-file](phase-letter-depends-on-file.md) | The phase `B` meant another conductor in a small file |
| [planner-passes-refused-proposal](planner-passes-refused-proposal.md) | The authority can refuse a proposal that the planner has passed (K18, open) |
| [planner-refuses-missed-merge-remedy](planner-refuses-missed-merge-remedy.md) | After a missed merge, the planner refused the prescribed rotation |
| [previous-archive-hides-removal](previous-archive-hides-removal.md) | Two fixes of the rule `holders` missed what the fourth release had signed |
| [previous-missed-file-lacks-backfill](previous-missed-file-lacks-backfill.md) | A missed amendment of the fourth release prevented the backfill |
| [previous-missed-move-one-sided](previous-missed-move-one-sided.md) | A missed move of the fourth release stayed one-sided after the upgrade |
| [queue-across-center-key-rotation](queue-across-center-key-rotation.md) | Outstanding roster changes did not survive a rotation of the center's keys |
| [queued-retirement-lost](queued-retirement-lost.md) | The retirement of a meter with a queued move had no effect |
| [random-roster-sequences](random-roster-sequences.md) | Six ways to lose a meter, to enroll it twice, or to block a renewal |
| [refused-labels-stay-queued](refused-labels-stay-queued.md) | Labels that the rule `groups` refuses stayed in the queue |
| [refused-split-blocks-source](refused-split-blocks-source.md) | A signed move into a new neighborhood could not be given up, and blocked its source |
| [relisted-key-outlasts-holder-rule](relisted-key-outlasts-holder-rule.md) | An epoch after an expiry kept a committee's keys beyond the rule `holders` |
| [renamed-holders-leave-early](renamed-holders-leave-early.md) | A removal skipped the rules if its key was scheduled to join under another ID |
| [renewal-after-long-expiry](renewal-after-long-expiry.md) | A renewal over 7 days after the expiry lost the newest totals, or all |
| [renewal-waits-beyond-expiry](renewal-waits-beyond-expiry.md) | A renewal waited for a draw beyond the expiry |
| [replaced-node-blocks-signed-file](replaced-node-blocks-signed-file.md) | Replacing a substation's fog node made a signed file unusable |
| [replacement-outlasts-holder-rule](replacement-outlasts-holder-rule.md) | The replacement of an unapplied epoch kept its keys beyond the rule `holders` |
| [reset-across-closure](reset-across-closure.md) | A reset carried a missed cancellation across the closure |
| [reset-cancels-applied-split](reset-cancels-applied-split.md) | A reset that cancelled a scheduled split later stopped both neighborhoods |
| [reset-carries-one-side-of-a-move](reset-carries-one-side-of-a-move.md) | A reset left a moved meter in two neighborhoods, or in none |
| [reset-changes-final-rollups](reset-changes-final-rollups.md) | A reset after a forged closure changes final roll-ups |
| [reset-keeps-closure](reset-keeps-closure.md) | A reset cancelled only the receiving side of a merge |
| [reset-lacks-backfill](reset-lacks-backfill.md) | Three kinds of reset had no backfill |
| [reset-loses-its-interval](reset-loses-its-interval.md) | A reset lost the total of the interval in which it was applied |
| [reset-postpones-applied-closure](reset-postpones-applied-closure.md) | A reset enrolled the meters of a merge twice |
| [reset-postpones-applied-merge](reset-postpones-applied-merge.md) | A reset postponed the closure of an applied merge |
| [reset-strands-meter-without-key](reset-strands-meter-without-key.md) | A reset stranded a meter whose slot had no key |
| [retired-meter-syncs-without-pause](retired-meter-syncs-without-pause.md) | A retired meter synced without a pause |
| [review-omits-new-neighborhoods](review-omits-new-neighborhoods.md) | The review named only three new neighborhoods |
| [revocation-strands-dark-merged-meter](revocation-strands-dark-merged-meter.md) | A closed neighborhood signed forward routes with a revoked key |
| [revoke-keys-blocked-by-closure](revoke-keys-blocked-by-closure.md) | `center revoke-keys` demanded the rotation of a closed neighborhood |
| [revoked-route-file-stops-moved-meter](revoked-route-file-stops-moved-meter.md) | A moved meter exited because of its first route file |
| [rosters-footer-stops-retirements](rosters-footer-stops-retirements.md) | A footer below an export stopped every retirement |
| [rosters-multiline-cell-refused](rosters-multiline-cell-refused.md) | An address of two lines was taken for joined rows |
| [rosters-null-hides-long-row](rosters-null-hides-long-row.md) | A final `NULL` hid an unquoted comma |
| [rosters-placeholder-becomes-tariff](rosters-placeholder-becomes-tariff.md) | One `NA` as a tariff class ended the subtotals |
| [rosters-undone-move-ends-subtotals-later](rosters-undone-move-ends-subtotals-later.md) | An undone move ended the subtotals at the next change |
| [rotation-after-expiry](rotation-after-expiry.md) | A rotation long after the roster's expiry left a gap that nothing reported |
| [rotation-of-all-delays-silently](rotation-of-all-delays-silently.md) | `roster rotate --all` delayed a neighborhood without saying so |
| [route-file-name-too-long](route-file-name-too-long.md) | A long ID kept `neighborhood routes` from writing its files |
| [scattered-holders-leave-early](scattered-holders-leave-early.md) | Holders that a merge had scattered could all be retired |
| [scheduled-closure-blocks-revocation](scheduled-closure-blocks-revocation.md) | A scheduled closure blocked `center revoke-keys` |
| [shared-keys-outlast-holder-rule](shared-keys-outlast-holder-rule.md) | The rule `holders` released a committee whose keys a later epoch kept |
| [spaces-differ-between-files-and-commands](spaces-differ-between-files-and-commands.md) | A name with unusual spaces differed between files and commands |
| [split-blocks-rotation](split-blocks-rotation.md) | An outstanding split blocked every rotation of its source |
| [supersede-strands-returned-meters](supersede-strands-returned-meters.md) | Superseding a return gave the meter its first epoch key |
| [sync-conflicting-tariffs-first-wins](sync-conflicting-tariffs-first-wins.md) | The first of two tariff classes won |
| [sync-fails-on-one-long-row](sync-fails-on-one-long-row.md) | One malformed row failed a sync, or retired meters |
| [sync-puts-polyphase-on-one-phase](sync-puts-polyphase-on-one-phase.md) | A sync put every swapped three-phase home on one phase |
| [unchecked-middle-membership](unchecked-middle-membership.md) | A change that preceded two others bypassed `size` and `peers` between them |
| [undone-closure-ends-subtotals](undone-closure-ends-subtotals.md) | Undoing a merge ended subtotals and reactive energy |
| [undone-retirement-changes-phase](undone-retirement-changes-phase.md) | Undoing a retirement guessed the phase |
| [withdraw-refuses-current-name](withdraw-refuses-current-name.md) | `roster withdraw` refused a current name |
