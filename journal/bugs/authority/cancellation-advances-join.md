# A cancellation brought a second move forward without the rule `overlap`

- **Found by** the model that tested the fixes of the authority.
- **How it showed:** a meter's second move was scheduled for after the expiry of its first neighborhood's rosters. With `--cancel-scheduled` the authority signed it for the present, so the key was in three live rosters.
- **Cause:** the registry already had the meter in its destination, and had forgotten the first neighborhood. The variant `omit` is [a row here](cancellation-hides-removal.md).
- **Fix:** an enrollment keeps that expiry, and `overlap` refuses a join that moves before it.
- **Cost:** one more field in the archive of version 4. It is unknown for a move that an earlier release has signed.
- **Test:** `TestCancellationBringsNoSecondMoveBeforeTheExpiryOfTheFirstSource` in `internal/authority` failed without the fix.
