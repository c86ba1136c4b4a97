# A restore lost every provisional total

**Found by** the model that tested recovery. After a drill, 8 totals stayed `restore_hold` although their meters had returned.

**Cause.** A restore told the fog that every interval up to the stop was settled, so the fog deleted reports that no center had used.

**Fix.** A held interval can now be published, and is never withheld. Holders answer for one set per interval, ever, so if the old center had published it,
the new one gets the same total, list and signature, or nothing. Where it would be withheld, it is abandoned as before.
The same rule saves a total that was in progress at the stop, and the backlog of a substation that was cut off.

The first version published them at once. On real processes, a fog node that had been down since before 20 totals still had their reports, and the center published them again
before the import, with a new `settled_at`. An interval before the stated stop now waits four intervals for the import.

A final backup that fences the old center was the alternative. It helps only a drill, and a second restore of that backup would be unprotected.

**Cost.** After a restore, the fog asks the meters for each interval since the backup until it is imported. A total that is published twice, because it was frozen in the backup or not imported in time, has another `settled_at`, which is not signed.
For held intervals, "never changes" now relies on the holders' rule, as privacy does. A dropout among them never gets a final `withheld`.

**Test.** "a provisional total is published after a restore" in `internal/center/ledger/testdata/restore.txt`.
