# One large change made the audit log unreadable

- **Found by** the model that tested the limits.
- **Symptom.** After a ratings file of 350,000 rows, `fogsum audit` failed for good. A larger one also broke backups.
- **Cause.** All ratings of a feeder were one value, and records were split only between values.
- **Fix.** A value is split too. The listing cuts one that the previous release has stored, and says so. A change that exceeds a message is refused with its size.
- **Cost.** Of such a stored value, only the first 4 MiB are listed.
- **Test.** `TestOneLargeValueIsSplitAndAStoredOneIsCut`.
