# One missed file prevented the backfill of an expired roster

**Found by** the model that tested the fixes of epochs. 20 of 20 totals stayed `no_roster`.

**Cause.** A [backfill](expired-roster-cannot-be-extended.md) needs the roster that the center holds. The archive had replaced it by the missed amendment or extension.

**Fix.** Each signing step records the expiry of the roster that it follows. Without the center's roster, the backfill starts there, with the members that the archive lists for that time.
Taking them from the proposal would let the operator choose any few.

**Cost.** One more field in the archive. The missed joins and removals count in the backfill, so after a large missed change its totals can be below the floor.

**Test.** `TestBackfillFollowsMissedAmendmentsAndReplacements` in `internal/authority`, whose three cases fail without the fix.
