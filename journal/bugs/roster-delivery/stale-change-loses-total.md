# A roster change with an outdated time costs totals

**Found by** seed 21000356 of `TestSeeds`, the only one of 15,000 that lost a total.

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
| A response states the last interval that the *log* has reached, and the fog confirms only from that | It closes the race. It needs a periodic entry, a new poll after an outage, and new fog nodes. Not built. |
| A change first commits a marker that stops confirmations, and is stamped after it | It costs nothing in other intervals. It needs an abort for a proposer that dies, and still trusts that proposer's clock. Not built. |
| **A read becomes a write if the log lacks the present interval** | The same order as the third option, inside the center. Released fog nodes gain it too. |

**Fix.** `Metadata.open_interval` rises with each exchange, and a change counts its notice from it. A center node answers a poll from memory only if that value has reached its own time.
A lagging follower needs no margin any more: a change that it lacks follows its value in the log.

A value that only rises was my first draft. A center that is 30 days fast for a minute would then refuse every change for 30 days. Letting any entry lower it brings the race back, with two delayed entries instead of one.
So an exchange lowers it only if its proposer read the value *before* its clock, which `Prepare` therefore reads itself.

**Cost.** At each close, the polls that arrive within one commit become log entries: about 60 with 12,000 fog nodes and a commit of 50 ms (computed). A center node that has lost its quorum fails the first poll of an interval.
Before `upgrade finalize` the race remains, as in the release. A majority of clocks that steps back looks like a correction, which [slow-clock-accepts-past-roster](../clocks/slow-clock-accepts-past-roster.md) covers.

**Tests.** `TestChangeWithAnOutdatedTimeLosesNoTotal` in `internal/verify/simtest` scripts the delayed entry, because the seed stopped showing the bug after an unrelated change. It was an expected failure before the fix.
`ledger/notice_test.go` has the rules of the value.
