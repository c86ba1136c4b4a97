# A relay's reading that missed its seal had no final answer for minutes

**Found by** `TestSeeds`, with seed 8202550 of 10,000, which has no fault. 329 s after a total was published without a relay, that relay still had no ack.

**Cause.** The reading was recorded after the leader's last request, and a leader announces an outcome only to the meters whose report it has. That left the relay's own retry. It comes minutes after the deadline, to spare a slow mesh, and the acks of later totals postpone it. The relay had named the report as `previous` in its next answer, which the leader ignored.

**Fix.** `handleAnswer` acks the `previous` report of a fresh answer if the outcome excludes the meter.

**Cost.** One ack for each such answer.

**Test.** `TestExcludedReportThatAnAnswerNamesIsAcked` in `internal/verify/simtest` runs the seed, and fails without the fix.
