# A restore refused rosters that had taken effect over 7 days before the stop

- **Found by** the model that tested restores.
- **Symptom.** `--rosters` failed with "the earliest interval that can change is ...". Without it, the last 500 of 500 totals were absent, and no new one was published.
- **Cause.** The restore abandoned the expired intervals before it added the signed files, and then counted them as used.
- **Fix.** It abandons them once, after the last file. In a backup of a restored center, a new roster first releases the abandoned intervals at the end of its neighborhood.
- **Rejected.** Abandoning only after the imports of segments too: every gap would keep a list of settled intervals that each import copies.
- **Tests.** `TestBackupTakesRostersFromBeforeTheRetention`.
