# A leader with old samples of the meters' clocks kept a mesh that it could not hear

**Found by** `faults/partial-partition-nat` on real processes, on a busy host. In two runs, the four totals of one neighborhood stayed pending, and were not even withheld.

**Cause.** A leader's time never runs ahead of its samples of the meters' clocks. `fogsum sim run` steps every clock forward after the key setup, and the leader lost its meters before it had new samples. It therefore opened no total, and reported no shortfall, which is the only reason for a replica without a majority to take over. A host that resumes from a suspension into such a partition is in the same state. The logs did not show the samples; the test below reproduces the symptom from this cause.

**Fix.** While its time is held back by samples from before the close, a leader computes the shortfall by the center's clock, from the meters that it has not heard. A wrong center clock causes no takeover by itself, because the follower must still hear those meters.

**Also.** In one of the runs a follower had started before its primary, and the failback just after the key setup counted toward `max_leader_changes`. With that expectation, the simulator now waits until every primary leads.

**Test.** `TestLeaderWithStaleMeterTimeIsReplacedInAPartialPartition` in `internal/verify/simtest`. Without the fix, all 4 cases publish only after the partition.
