# A pause of a P1 reader cost the readings of that time

**Found by** the model that checked the meters' clocks. A pause of 8 intervals cost 9 readings.

**Cause.** Lengths come from the telegrams' arrival, and those that have waited arrive at once.

**Fix.** If a burst has as many telegrams as fit the pause at the meter's period, each is stamped one period after the one before it. The telegrams' own times were rejected for that, because the operator sets that clock.
A burst has gaps of under 500 ms, whatever the period. With half of the measured period, two telegrams 30 s apart would let those after a blackout pass for a burst.

**Cost.** The telegram after a lost one waits for the next. A serial port keeps only about four telegrams, so a longer pause still costs its readings.

**Test.** `TestTelegramsThatWaitDuringAPauseGiveReadings`.
