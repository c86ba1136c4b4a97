# A cancellation hid a removal or a move from the rules

**Found by** the [random test of the privacy limits](shared-keys-outlast-holder-rule.md#the-random-test). The tests are in `internal/authority`, and failed without their fixes.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a missed file, 45 holders were scheduled to retire after their erasure. With `--cancel-scheduled`, the authority signed their immediate retirement without an exception. | The replacement of the missed file clears the archive's schedule, so the earlier change found no members to compare with | It takes the later removals from the signing steps | `TestCancellationBringsNoRemovalForwardPastTheRuleHolders` |
| A meter was retired in place of its scheduled move, and returned without the exception `retired` | The registry ended only a meter's latest enrollment, which was that of the destination | It ends the one in the neighborhood that removes the meter | `TestMeterThatRetiresInPlaceOfItsMoveCannotReturn` |
| A proposal for the destination alone brought a move forward, so the meter was in two neighborhoods. The model that tested rosters had suspected it. | The rule `overlap` saw only meters that the registry did not have there yet | It also checks a join that moves forward | `TestCancellationBringsOnlyBothSidesOfAMoveForward` |
| A meter was to move and later to retire. Only the destination cancelled that, and the meter returned 17 days after its departure without the exception `retired`. | The cancellation did not remove a meter that had not joined yet, so the registry kept the later time | As in the first row, for every cancellation | `TestMeterWhoseArrivalAloneIsCancelledIsRetired` |
| A closure 8 days after a short epoch's expiry was cancelled at its own interval, and 45 holders retired without the exception `holders`. The model that tested the fixes had suspected this and the next. | Their enrollments ended there already, so none counted as leaving, but a closure never passes `holders` | They count if the change replaces a closure | `TestHoldersCountWhenAClosureIsCancelledAtItsOwnInterval` |
| Of two scheduled moves of one meter, the second was brought before the first, without the first source and without `overlap` | The second move's own exception stood for any earlier time | It does not stand for a time before the first move, even if the proposal has all three sides | `TestCancellationBringsNoSecondMoveBeforeTheFirst` |
