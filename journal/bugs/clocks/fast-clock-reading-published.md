# A reading from a fast clock was published later, in place of the right one

**Found by** the model that tested the meter. Three final totals were 3,600 Wh for 1,000.

**Cause.** The fog ignored a report for a future interval, and the meter kept it until that interval had really closed.

**Fix.** The fog answers `premature`, and the meter drops the report. The interval stays used. Two other designs were rejected. A meter that drops what its own clock calls future
loses true readings when that clock is behind, and never notices a clock that stays ahead. A fog node that goes by the center's clock alone makes a whole fleet drop its readings when that clock
is behind. So the median of the other meters' clocks must agree, and the reply waits for a sample of it.

**Second fix.** The fog refused only a report that was over two intervals early. It now does so while over half of the interval is to come, from where on most of a reading is another interval's.
With the tester's script, intervals of 14 s and a clock one interval ahead, 1 of 6 totals was wrong before, and 0 of 6 after.

**Cost.** A new ack status, which earlier firmware ignores, and five echoes in an interval that has such a report. A meter whose clock is over 7.5 minutes ahead counts as missing.

**What remains** is in [mislabelled-reading](mislabelled-reading.md).

**Test.** `TestReportIsPrematureOnlyIfTheOtherMetersAgree`, `TestReportOfAnIntervalThatHasNotBegunIsRefused`, which fails without the second fix, and `TestReportIsStoredOnlyFromTheMiddleOfItsInterval` in `internal/fog/node`;
`TestFinalRepliesEndRetries` in `meter`.
