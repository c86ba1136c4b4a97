# A total was sealed just after an outage, before its meters could answer

**Found by** `TestLinks/short-interval`, in which one total had 54 of 58 live meters. The first guess was that those meters were in a backoff. But 54 is exactly the floor, and the total was published 1 s after the link returned.

**Cause.** The outage ends 112.0 s after the last close, and the last seal time of a fast link is 112.5 s. A total that met its floor in between was still on time, and was sealed at that time with its requests in flight.
A total that had met its floor before an outage was sealed by the first answer after it, if that came between the last seal time and the deadline.

The scenario shows it rarely, because the leader's echoes, 3 s apart, must notice the link within that half second: 300 seeds in virtual time and 12 real runs passed. An outage whose end is drawn from 106 to 116 s showed it in over 40 of 256 seeds, with up to 4 of 58 meters left out.

**Fix.** At its last seal time a total becomes late if it met its floor less than five timeouts ago, or if an outage that began before the cutoff ended that recently. It is then sealed when its missing meters are silent. All 512 seeds have every live meter.

**Cost.** Such a total may be published after its deadline. Most read `withheld` until then.

**Test.** `TestOutageThatEndsAtTheLastSealTimeOmitsNoMeter` in `internal/verify/simtest`.
