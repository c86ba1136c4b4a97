# A relay kept a published report for minutes without its final ack

**Found by** seed 14022694 of `TestSeeds`.

**Cause.** The meter's one ack was lost while its parent rebooted, and a relay's own retries are intervals apart. Its answer to the next request named that report as `previous`,
but the leader acted on that only for a report that the total lacks.

**Fix.** The leader also queues the ack again if the total includes the report. It waits in the queue of acks, so it takes no airtime from the collection.

**What remains.** `previous` names one report, so a newer one of a withheld total hides an older one until the meter's own retry. With only this change on `20d2da5b`, seed 14022694 passes,
and seeds 14069729 and 14059027, which have the same symptom, still fail. They are not traced.

**Cost.** One ack for each one that was lost.

**Test.** `TestRequestForALaterReportRepairsALostFinalAck` in `internal/verify/simtest` replaces the fixed seed, whose random stream no longer has the case.
