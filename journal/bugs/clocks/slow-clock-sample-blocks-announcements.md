# An outdated sample of the meters' time stopped a mesh for good

**Found by** seed 7303185 of `TestSeeds`, which the model that fixed the NAT bugs traced. A total was neither published nor withheld, and no later one would have been.

**Cause.** The leader's time is that of the meters if theirs is behind. Most meters had slow clocks, and then restarted with right ones at new ports.
The leader refused their announcements and reports as lying in the future, so it kept the old addresses, at which it could not read the clocks again. Only a change of leader ended that.

**Fix.** An announcement also counts if its time is within a deadline of the center's. Behind a NAT any datagram makes a meter reachable, so the cycle does not exist there.

**Cost.** If a meter's clock and the center's are ahead by the same time, that meter's later announcements are refused until that time. Its reports still move its address.

**Test.** `TestMetersReturnWithCorrectedClocksAtNewAddresses` in `internal/verify/simtest`, whose case without a NAT failed without the fix. The seed passes too.
