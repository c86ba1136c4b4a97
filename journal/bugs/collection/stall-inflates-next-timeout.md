# A stall during the shares slowed the search for a gateway one interval later

**Found by** `faults/fog-partition-at-cutoff` on real processes, on a host with a load of 280. In two runs at once the same total added 4.4 and 4.7 s, against a limit of 3 s. All 30 seeds passed in virtual time, and so did three real runs at a load of 100.

**Cause.** The shares of the previous total had taken 0.5 and 0.9 s in place of 0.12, which raised the timeout from about 0.4 s to its cap of 1.1 s. In the next interval every live meter reported unasked, and the requests to the dark ones gave no samples. The search for another gateway takes about four timeouts.

**Wrong guess.** Two failures with the same figures seemed to exclude the load. Both runs had met the same stall.

**Fix.** Between the burst and the cutoff, an idle link whose timeout exceeds what its target round trip needs gets four echoes per second, until the interval has 32 samples. That leaves out multi-hop meshes, and timeouts above 1.5 s. Behind a NAT [the replies have echoes](stall-inflates-nat-timeout.md).

**Cost.** At most 32 answered echoes in an interval with a missing meter.

**Test.** `TestStallInThePreviousIntervalDoesNotSlowTheSearchForAGateway` in `internal/verify/simtest`. Without the fix, 5 of its 8 seeds add 3.2 to 5.6 s.
