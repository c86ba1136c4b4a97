# While TLS handshakes were queued, totals got no worker

- **Found by** the model that tested the center.
- **How it showed:** under 4,000 redialing sockets, one center node published nothing for 39 s, with a deadline of 3.6 s.
- **Cause:** one counter held the free workers and the spare one. While the spare was in use, every release looked like that of the spare, which only polls and handshakes may take. Configs and the preparation of keys starved in the same way, which would explain a restarted node that was not ready after 6 minutes.
- **Fix:** the spare worker has its own state, and its time is outside the shares.
- **A second cause,** found by reading: a class kept the time that it had used without contention, so after days of totals the first storm of handshakes still went first. The times now start again whenever a worker becomes idle (`TestClassHasNoDebtFromTimeWithoutContention`).
- **Considered:** choosing the class first and admitting it only if it may take the worker. That leaves the spare idle behind a waiting total, so a poll would wait for a long call again.
- **Cost:** polls precede handshakes on the spare worker. Handshakes keep their share of the others.
- **Test:** `TestEachClassGetsItsShareWhileTheSpareWorkerIsBusy` in `internal/center/admission`.
