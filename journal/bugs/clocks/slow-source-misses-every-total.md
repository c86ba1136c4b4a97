# A source clock that was a minute slow kept its meter out of every total, and no finding named it

- **Found by** the model that tested the core.
- **How it showed:** each reading was `too_late`, and `status` advised repairing or retiring a silent meter.
- **Cause:** an error between the cutoff and half an interval passes the gate, and only a held reading gave a clock notice.
- **Fix:** a report that was too late gives a notice if its stamp is over the cutoff after its close. The meter still misses those totals: waiting for it would miss the deadline.
- **Cost:** one datagram for each such report. A source that writes its lines that late without `closed_at_s` is named too.
- **Test:** `TestSlowClockThatMissesItsTotalIsReportedToTheFog` in `meter`.
