# A line for the interval that had just opened was accepted

**Found by** the model that tested files. A source that wrote the closing time had every reading counted one interval late.

**Cause.** The meter allows a whole interval of clock skew.

**Fix.** A source of lines shares the meter's clock, so a line is refused while more than half of its interval is to come.

**Cost.** None measured.

**Test.** `TestLineOfTheOpenIntervalIsRefused` in `internal/operator/meterinput`.
