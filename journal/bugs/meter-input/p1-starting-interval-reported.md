# A `--p1` meter reported the interval in which it started

**Found by** the model that tested the meter. The reading lacked its first seconds: 29,780 Wh for 30,000.

**Cause.** Any telegram within 30 s of a close could start an interval.

**Fix.** It must follow a telegram from before the close.

**Cost.** A start within 30 s after a close now loses that interval, as the manual always said.

**Test.** `TestTelegrams/start_just_after_a_close` in `internal/operator/meterinput`.
