# A repeated restore kept feed cursors valid

**Found by** the model that tested the API. The export lacked 5 of 15 totals for good.

**Cause.** The history ID, which is also the base of every counter, depended only on the backup and `--stopped-at`.

**Fix.** The first command after a restore raises both from its own time. No client has a token before that command.

**Cost.** That command rewrites every group.

**Test.** `TestEachRestoreOfABackupHasItsOwnHistory` in `internal/center/ledger`.
