# A reading had no final event if the meter was killed while it settled

**Found by** the model that tested the meter. Neither process printed one, although the reading was in a published total.

**Cause.** The report was deleted before its event was delivered.

**Fix.** `Client` commits the deletion after it has delivered the events. An erasure in the same step takes the deletion along, so that no report outlives its reading.

**Cost.** A crash can repeat a final event. A program that drives `Meter` itself gets its events after the commit, as before.

**Test.** `TestReportIsStoredUntilItsFinalEventIsDelivered` in `meter`.
