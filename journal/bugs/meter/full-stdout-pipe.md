# A meter whose output was not read stopped, and ignored SIGTERM

**Found by** the model that tested files. Totals were withheld from the interval in which the pipes filled.

**Cause.** Events were written under the client's mutex.

**Fix.** A goroutine writes them. The meter waits for it up to 1 s, so that an event normally precedes the next step, and after one timeout only queues.

**Cost.** Beyond 8,192 unread events the oldest are discarded, and counted in the log.

**Test.** `TestUnreadOutputDelaysTheMeterOnlyOnce` in `internal/operator/meterinput`.
