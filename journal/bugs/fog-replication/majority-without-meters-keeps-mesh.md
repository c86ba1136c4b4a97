# A majority that heard no meter kept the mesh from the replica that heard them all

**Found by** the model that tested the fog's fixes. A fog node and the meters were cut off from the other two replicas, and all three kept the center. 12 of 12 totals stayed withheld.

**Cause.** A regression of `f875472`, which took any count by a majority for [progress](slow-follower-blocks-totals.md), also one of 0 reports. The lone replica then never took over.

**Tried.** Ignoring the count if this replica has dropped a report since that interval began. It passed a simulation in which the primary kept the meters, but not one in which a follower did. On real processes 8, 12 and 12 of 12 totals stayed unpublished.

**Fix.** `f875472` is undone, with its field in the center's results. Its own bug needs a withheld total and a slow backhaul too, so it is the lesser one.

**Cost.** That bug was a known issue again. The two sides took turns: in `scenarios/finds/run.py majority-without-meters-keeps-mesh`, 10 of 12 totals were published, nearly all late (one run of each variant without a NAT).

**Behind a NAT,** the variant `primary-nat` still published none of 12, as at `f674837`. The cause was not traced. Probably the majority took the mesh back while the lone leader [waited for meters](nat-lone-leader-omits-receipted.md).
That and the turns ended with [the rule of fitness](../../leader-fitness.md), and `TestReplicaBehindANATReplacesAMajorityWithoutMeters` passes.

**Test.** `TestReplicaWithTheMetersReplacesAMajorityWithoutThem` in `internal/verify/simtest`. Its follower case was seen to fail with the attempt in place of the fix.
