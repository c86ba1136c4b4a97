# One slow answer lowered a link's rate to its present demand

**Found by** CI, in which `TestLinks/nat` added over 3 s now and then (K14). On a loaded machine one of three runs added 3.6 s, in the interval without a failover.

**Cause.** A congested link's rate is the most that it has carried in this interval. One answer was enough to call it congested, while the smoothed round trip was still high from a stall of the host.
Near the end of key setup that replaced 424 requests a second by 1. Behind a NAT, the meters that got an ack then were told to send up to 14 s after the close, with a cutoff of 9 s.

**Fix.** The rate falls only after eight answers above the target, which span a whole sample period.

**Cost.** A real loss of capacity lowers the rate 8 s later. The window reacts as before.

**Test.** `TestFewSlowAnswersAtALowDemandDoNotLowerTheRate` in `internal/fog/congestion`.
