# A stall of the center made a leader wait 25 s for a lost replica

**Found by** seeds 7302941 and 7305699 of `TestSeeds`, which the model that fixed the NAT bugs traced. A leader had every report, and sealed nothing by the deadline.

**Cause.** A former replica gets twelve round trips to the center in which to connect. A node that started while the center stalled took 2 s for its round trip, and kept the resulting deadline after better samples.

**Fix.** Each new assignment lowers the deadline to what the present round trip gives. A node gets one when it begins to lead.

**Cost.** None.

**Test.** `TestStallOfTheCenterDoesNotProlongTheWaitForALostReplica` in `internal/verify/simtest`, which failed without the fix. Both seeds pass too.
