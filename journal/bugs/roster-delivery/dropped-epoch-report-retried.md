# A meter retried a report of a dropped epoch until the next roster change

- **Found by** `TestSeeds`, in seed 9100149.
- **Symptom.** An included reading had no final event, and was sent every few seconds to fog nodes that ignored it.
- **Cause.** Only a manifest ends such a report. The meter's last one still listed the epoch, and dropping it changes no generation.
- **Fix.** A meter syncs if three retries go unanswered while its oldest report is two epochs old.
- **Cost.** At most one sync in two intervals for such a meter.
- **Test.** `TestReportEndsIfItsEpochIsDroppedAfterTheLastSync` in `internal/verify/simtest` fails without the fix.
