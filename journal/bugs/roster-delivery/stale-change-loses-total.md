# A roster change with an outdated time costs totals

**Found by** seed 21000356 of `TestSeeds`, the only one of 15,000 that lost a total. It is open.

**Cause.** A fog node confirms a roster for up to two intervals after the center's last response, because a later change needs a notice of three. The ledger counts that notice from the time in the change's log entry,
or from the last interval that it has seen reports of. A response is a read, and leaves nothing in the log. So nothing orders its time with that of an entry that commits after it.

In the seed, the center is unavailable for over five intervals, so the ledger has seen no reports. All its nodes resume from a pause at 67.68 s, and one still states a time of 31 s.
At 67.72 s a fog node gets a response with the right time, and confirms the old epoch. At 69.15 s a new epoch from interval 5 commits, although interval 6 is open, so its entry has a time from before the pause.
The meters have encrypted intervals 5 and 6 under the old epoch, and must never report them again.

At the default timing this needs a `roster apply` whose entry is over half an hour old when it commits, an outage of the center for that time, and a change that starts within it.

| Option | Verdict |
| --- | --- |
| The fog takes the time that each response states | The first guess. It does not help, because the confirming response had the right time. |
| The ledger also uses the times of earlier entries | It narrows the race. The change can still be the first entry after the outage. |
| A response states the last interval that the *log* has reached. The fog confirms only from that, and the ledger counts the notice from it. | It closes the race, because both then read one ordered value. It needs an entry in each interval, a bound against a fast clock, and cluster version 5. Not built. |

**Test.** `TestChangeWithAnOutdatedTimeLosesNoTotal` in `internal/verify/simtest` is expected to fail. It scripts the delayed entry, because the seed stopped showing the bug after an unrelated change.
With the present time in its entry, the same script has the change refused and loses nothing.
