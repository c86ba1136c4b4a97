# Two clocks that contradicted each other made a meter drop a true reading

- **Found by** seed 9500147 of `TestSeeds`.
- **Symptom.** A total stayed below its floor. We suspected a step of all servers' clocks by four years, which was unrelated.
- **Cause.** With intervals of 10 s, two meters stepped back by 26 s while a reading waited for its roster. The center was 17 s ahead. The meters counted both as votes against the reading, and a restart [made that final](restart-restores-mislabelled-reading.md).
- **Fix.** The time section also has the median of five meters' clocks. If the wall clock and the center disagree with each other, that can release the reading.
  This alone did not fix the seed: the leader was 3 s old, and its sample incomplete. So in its first deadline, a leader has the meter ask again while its partial sample contradicts the center.
- **Rejected.** Releasing a reading that lies between both times: a clock that is behind, and falls further behind, gives a wrong total. Always following the median: so does a meter that is corrected before the others.
- **Cost.** 8 bytes in a section that no release has had. After a failover, the sync of a meter with a reading in doubt can take a deadline longer. If most meters share the error of a reading, and its meter steps to another wrong time, it is reported like theirs.
- **Tests.** `TestOtherMetersOutvoteTwoWrongClocksBeforeARestart` and `TestWaitingReadingOutlastsOppositeClockStepsAndARestart` in `internal/verify/simtest`, and `TestOtherMetersReleaseAReadingOnlyIfTheTwoClocksDisagree` in `meter` fail without the fix.
