# Behind a NAT, a replaced leader resumed its collection

**Found by** the model that tested histories. The second replica led, and lost the center and the returning primary. The third took over, and then the primary. One later total was published only with the next burst, unlike at `f674837`.

**Cause.** `isReplaced` needed a current heartbeat of a newer leader. After the failback the old leader got none, and still reached a majority through the third replica. Its requests and acks then attracted the holders.

**Fix.** A leader without the center also counts as replaced once all its neighborhoods have had a certified `Sync` under a higher fence. Both variants of `scenarios/finds/run.py replaced-leader-keeps-meters` then had no late total (one run each).

A [later fix](unfenced-leader-keeps-meters.md) replaced that rule with a wider one.

**Cost.** None seen: the counts of the [686 simulated partitions](gateway-without-leader-serves-nobody.md) are unchanged.

**Test.** `TestReplacedLeaderBehindANATStaysSilentAfterAFailback` in `internal/verify/simtest` fails for 11 of 12 seeds without the fix, and for none with it.
