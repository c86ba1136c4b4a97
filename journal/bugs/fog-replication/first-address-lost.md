# A meter missed its first total if its fog node failed just after key setup

**Found by** seed 14016818 of `TestSeeds`.

**Cause.** The ack `offsets_stored` did not wait for replication, because a leader that lacks the offsets asks for them again. But the same datagram gives the fog the meter's first address,
and the ack ends the meter's retries. The leader lost its disk 29 ms later. Its successor had no address to ask, and the meter's one unasked report went to the failed node.

**Fix.** Without a NAT, `offsets_stored` waits like a receipt until a majority has fsynced the address. If the leader fails earlier, the meter's retry reaches the next one.
A leader without a majority answers at once, as before, because key setup must not depend on a majority.

**Rejected.** Flushing at once and answering at once, which only narrows the window. Delaying the seal for a meter without an address, which would delay every total of a neighborhood with a meter that was never installed.

**Cost.** That ack takes one heartbeat (0.4 s) and one round trip of the backhaul longer, once per meter and epoch. The replies of one heartbeat share an fsync.

**Test.** `TestMeterJoinsItsFirstTotalIfItsFogNodeFailsJustAfterKeySetup` in `internal/verify/simtest` replaces the fixed seed with a script. One of its four seeds fails without the fix.
