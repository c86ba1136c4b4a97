# A restore lost the late totals of a dismissed hold

- **Found by** the model that tested the operator's tools.
- **How it showed:** a hold was dismissed during a dropout, a backup was taken, and the returning meters got the held totals published. After a restore of that backup, 7 of 16 totals read `restore_hold`, although every replica had their copies.
- **Cause:** the center asked for the copies from `HeldFrom` on. That marks where roll-ups are not final, and so excludes a hold that was dismissed earlier.
- **Fix:** it asks from the oldest unsettled interval on, and for all copies if an interval was abandoned, because a group only counts those.
- **Cost:** a center with an abandoned interval gets up to 7 days of copies after each later restore, which computes to 1.5 MB for a fog node with 12 neighborhoods. It decrypts them, and skips those that it has.
- **Test:** `TestRestoreAsksForTheCopiesOfADismissedHold` in `internal/center/ledger`, which fails without the fix.
