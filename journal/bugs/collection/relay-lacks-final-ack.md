# A relay kept a published report for minutes without its final ack

**Found by** seed 14022694 of `TestSeeds`.

**Cause.** The meter's one ack was lost while its parent rebooted, and a relay's own retries are intervals apart. Its answer to the next request named that report as `previous`,
but the leader acted on that only for a report that the total lacks.

**Fix.** The leader also queues the ack again if the total includes the report. It waits in the queue of acks, so it takes no airtime from the collection.

**A second cause.** Seeds 23021341, 23033527, 23042823 and 23084529 had the same symptom. Each meter had missed its ack, no request named that report, and its own retry was intervals away.
A relay now adds a poll for an older unacked report to its next handoff, and the leader answers it like a routed one.
Three of the seeds pass. 23042823 then lacked a restarted meter in a total, probably because a new leader with an old disk had its old port. That was not traced: the seed passes at `609b38aa`, `995c3bce` and since,
and none of 120 other seeds of its plan omits a meter. In one of them, 13, a meter gets the `excluded` ack of an old report only after more than nine intervals.

**Cost.** One ack for each one that was lost.

**Tests.** `TestRequestForALaterReportRepairsALostFinalAck` in `internal/verify/simtest` replaces the fixed seed, whose random stream no longer has the case.
`TestPollThroughTheTreeRepairsALostFinalAck` has the second cause.
