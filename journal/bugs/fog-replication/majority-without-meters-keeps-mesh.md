# A majority that heard no meter kept the mesh from the replica that heard them all

**Found by** the model that tested the fog's fixes. A fog node and the meters were cut off from the other two replicas, and all three kept the center. 12 of 12 totals stayed withheld.

**Cause.** A regression of `f875472`, which took any count by a majority for [progress](slow-follower-blocks-totals.md), also one of 0 reports. The lone replica then never took over.

**Tried.** Ignoring the count if this replica has dropped a report since that interval began. It passed a simulation in which the primary kept the meters, but not one in which a follower did. On real processes 8, 12 and 12 of 12 totals stayed unpublished.

**Fix.** `f875472` is undone, with its field in the center's results. Its own bug needs a withheld total and a slow backhaul too, so it is the lesser one.

**Cost.** That bug is a known issue again. The two sides take turns: in `scenarios/finds/run.py majority-without-meters-keeps-mesh`, 10 of 12 totals are published, nearly all late (one run of each variant without a NAT).

**Open behind a NAT.** The variant `primary-nat` still publishes none of 12, as at `f674837`. `TestReplicaBehindANATReplacesAMajorityWithoutMeters` is an expected failure. The cause was not traced. Probably the majority takes the mesh back while the lone leader [waits for meters](nat-lone-leader-omits-receipted.md).

**Test.** `TestReplicaWithTheMetersReplacesAMajorityWithoutThem` in `internal/verify/simtest`. Its follower case was seen to fail with the attempt in place of the fix.
