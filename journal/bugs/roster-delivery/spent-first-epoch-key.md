# The authority listed a meter's first epoch key after the meter had used it

**Found by** the model that tested rosters. A meter that joined before a merge, and was added to the destination in a second file, missed that whole epoch.

**Cause.** Without its neighborhood in the proposal, the authority took the meter's join for one that was never applied, and listed the key of its enrollment record again.

**Fix.** It does so only if the proposal shows that neighborhood's version. Otherwise the slot has no key, and the meter uploads a late one.

**Cost.** Such a meter counts toward the 10% that a new epoch may list without a key.

**Test.** `TestMeterThatJoinsBeforeAMergeKeepsNoFirstKeyForItsNextNeighborhood` in `internal/authority`.
