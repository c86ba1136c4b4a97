# A leader that was cut off from its meters stayed their first gateway

**Found by** `wide-jitter`, of whose totals 7 of 80 lacked up to 9 meters (seeds from 2000), and by `channel`, where one took 197 s. In each, the leader had lost its link to the meters and kept its peers.

**Cause.** A collector changes its gateway when the link is down. But a meter's third request goes through another replica, and its answer shows that the link works. So every meter, and every holder, lost its first two requests, and had only two or four left.

**Fix.** After four answers through other replicas, and none through the collector's gateway for two timeouts, the last of those replicas becomes the gateway. That resets no misses, because the change may be wrong.
With one timeout, loss alone caused a change in `TestDarkMetersRejoinWithoutDelayingATotal`, whose total then took 71 s instead of 43.

**Result,** in 16 seeds from 2000. `channel` has no late total, where it had 2. `wide-jitter` has 1 short total and 14 omitted meters, where it had 8 and 49. The rest is open: the misses before the change still count.
Skipping the failed gateway in a meter's own rotation changed nothing, because the collector had not noticed the failure.
