# A restore put a revoked closure in force

- **Found by** the model that tested restores.
- **Symptom.** A reset had revoked a closure before it began. After a restore with that reset in `--rosters` or behind `--until`, 8 published totals had no row.
- **Cause.** The ledger decides by the time of the command whether a closure has begun, and a restore passed its own.
- **Fix.** With `--until`, the archive's later state says whether there was a closure. A signed file is applied at the time of its signature.
- **Limit.** If a closure began between the signature and the application of a file, the restored center lacks it. Its intervals then stay held until they are dismissed, and no total is lost.
- **Rejected.** Recording the closure until a copy inside it arrives: the intervals after the stop would have had no totals.
- **Tests.** `TestRestoredResetTreatsAClosureAsThePreviousCenterDid`.
