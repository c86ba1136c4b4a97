# A restore refused the files from before and after a reset

**Found by** the model that tested recovery. It failed with "certificate 1 was revoked".

**Cause.** The rosters were sorted by version, and a reset can have a lower one than the rosters that it revokes.

**Fix.** They are sorted by certificate first. Each is written before the next is applied, because a reset reads the stored ones.
A reset that closes a neighborhood which neither the backup nor a file has is skipped.

**Cost.** None.

**Test.** `TestRestoreAppliesAResetAfterTheRostersThatItRevokes` in `internal/operator/enrollment`.
