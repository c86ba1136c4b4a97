# Two leads behind a NAT that needed no change

**A stall of ten intervals after two quick failovers** was seen once, on saturated cores, and its log is lost. In 200 simulated runs, the leader and then its successor were killed or paused at random times of one collection, at two timings.
No total stalled. In three runs a total lacked one live meter. The two that were traced had no majority for 80 s, and the total was then sealed at its last moment, before that meter's next retry.

**A late total that waited for the next burst, although every report had a receipt,** is the rule that a seal needs 44 reachable holders. In the simulation of a [capped backlog](bugs/collection/capped-backlog-behind-nat.md), the first part met its floor
409 s before a close, and was sealed 21 s after it. Holders stop polling once a total is overdue and below its floor, and the fog cannot call them. Polls for all the 7 days of a withheld total would cost each holder 45 exchanges per interval.
