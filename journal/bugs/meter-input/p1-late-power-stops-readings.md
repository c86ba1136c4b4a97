# A stated power that trailed the registers stopped all readings

**Found by** the model that tested the fixes of meter input. With a power that was 3 s old, the end of an import of 7.2 kW cost every reading until the next import. The telegrams were synthetic.

**Cause.** A disagreement of 4 Wh marked the registers as overdue until they next changed.

**Fix.** The check has no such mark. Registers are stale while they lack more than their rounding plus 10 s of the peak power, so either may trail the other. Up to that energy can now enter the next interval.

**Test.** `TestPowerThatTrailsTheRegistersCostsNoReading`.
