# A leader that restarted quickly won its mesh back without its last status

**Found by** the model that checked the fault scenarios. A leader that was killed just before the cutoff, and restarted 850 ms later, delayed a total with dark meters by up to 3.2 s. The promise is 3 s.

**Cause.** Its followers had not yet timed it out, and the new incarnation was the first replica again, so it asked first. Only the followers had its last status, with the silent meters and the window.
It therefore needed four timeouts for each dark meter.

**Fix.** The center's list of members shows which followers have not restarted since they caught up. Such a follower does not count the recorded leader's node in its rank, and that node yields to it.

| Added latency in 12 seeds | Runs over 3 s | Worst |
| --- | --- | --- |
| Before | 6 | 3,214 ms |
| After | 0 | 916 ms |

No seed of 1,000 fails before or after, and the scripted tests of leaders, disks and replicas pass.

**What failed.** The first version made every restarted leader yield. After a restart of all replicas, no follower has a status, so that moved the mesh to another replica for no gain.
`TestFullLinkRecoversFromTheLossOfEveryDiskWithSlack` then failed 2 of 16 seeds, against none before. Returning the status to the new incarnation was not tried, because it needs a new message.

**Test.** `TestRestartOfTheLeaderDelaysATotalByAtMostThreeSeconds` in `internal/verify/simtest`.
