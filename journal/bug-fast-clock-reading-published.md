# A reading from a fast clock was published later, in place of the right one

**Found by** the model that tested the meter. Three final totals were 3,600 Wh for 1,000.

**Cause.** The fog ignored a report for a future interval, and the meter kept it until that interval had really closed.

**Fix.** The fog answers `premature`, and the meter drops the report. The interval stays used. Two other designs were rejected. A meter that drops what its own clock calls future
loses true readings when that clock is behind, and never notices a clock that stays ahead. A fog node that goes by the center's clock alone makes a whole fleet drop its readings when that clock
is behind. So the median of the other meters' clocks must agree, and the reply waits for a sample of it.

**Cost.** A new ack status, which earlier firmware ignores, and five echoes in an interval that has such a report. A clock that is up to two intervals ahead, one that is behind, and one that is ahead while the fog or the center is out of reach still relabel readings.

**Test.** `TestReportIsPrematureOnlyIfTheOtherMetersAgree` in `internal/fog/node`, and `TestFinalRepliesEndRetries` in `meter`.
