# A fog node that was short of CPU time sealed totals without live meters

**Found by** the model that tested overload. With 12,000 meters behind a NAT, a radio outage of two intervals and three fog nodes at 1.0 to 1.4 times their calm CPU use, totals lacked up to 49 of 500 live meters.
A repeat at 1.2 times gave 13 of 288 totals without 103 readings. All 13 had the reason `last_seal_time`: three in their own interval, at the instant of their last report, and ten as late totals.

**Cause.** Every wait of the seal ran on the clock, whether or not the leader was reading its socket or sending its requests. The node counted its overloads, and no rule used them.
Behind a NAT, a request that had no turn within the binding's 25 s was also dropped from its queue, so `AwaitsLink` no longer saw that meter, although it kept sending.

**Fix.** The seal has the missing input. A step that is over a radio timeout late, and a read that leaves the socket full, tell the mesh that its leader was behind.
`AwaitsLeader` then holds a total until each missing meter has had new timeouts, or behind a NAT time to retry, and a timely total is postponed rather than sealed. After such a delay, `AwaitsLink` also counts a responsive meter without a binding that has sent since the close.
Counting it without any delay of the leader was wrong: on an overloaded mesh behind a NAT some meter is always in that state, and `TestOverloadedMeshBehindANATKeepsUp` had totals unpublished after 55 minutes.

**Not chosen.** The note suggested treating the delay as an outage of the link. That restarts every wait for every missing meter, so a leader that stays behind would never seal a neighborhood with one dead meter, and nearly all have one.
The new wait ignores a meter that has been silent for two intervals and a deadline. Timeouts also still count as misses, because without their backoff the requests to dead meters would add to the overload.

**Cost.** A total with a meter that has just died waits up to 20 s after the leader's last delay, and is late if that passes its last seal time. Behind a NAT, a delay after the deadline makes it wait for the next interval's reports.
At first every late total did, and the model that tested this fix showed that one short stall then cost a whole interval: 15 minutes in `TestShortStallsBehindANATDelayNoTotal`.
A live meter whose every datagram is lost for two intervals is still left out. The delay of a follower that relays is not counted.

**Tests.** `TestStarvedLeaderOmitsNoLiveMeter` fails in 2 of its 4 NAT seeds without `AwaitsLeader`, once with 20 of 200 meters missing. `TestStallingLeaderPublishesWithoutADeadMeter` guards the exemption.
Before that last change the script passed 4 of 4 runs, at 1.0 to 1.4 times the calm CPU use, with all 288 totals published and complete in each.
