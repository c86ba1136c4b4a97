# The replacement of an unapplied epoch kept its keys beyond the rule `holders`

- **Found by** the model that tested the fixes of the authority. The fourth release has it.
- **How it showed:** a rotation was not applied, and its replacement listed the same keys from day 40. On day 53, 10 holders of the first retired with those keys, without an exception.
- **Cause:** the 52 days assumed that the holders install the epoch. The operator can give it to other homes only. The random test's oracle makes the same assumption.
- **Fix:** the committees of unapplied epochs count for as long as their replacement.
- **Cost:** after a missed file, one more committee stays protected for that time.
- **Test:** `TestHoldersOfAnUnappliedEpochCountWhileItsReplacementHasTheirKeys` in `internal/authority` failed without the fix.
