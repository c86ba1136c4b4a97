# The last reading of a register source outlived its erasure

**Found by** the model that tested the meter. It was still in `meter.state` after the event `erased`.

**Cause.** The checkpoint holds the latest increase, under a key that package `meter` does not know.

**Fix.** Any commit that erases data also erases a checkpoint that is 96 intervals old, by the wall clock or by the raw timer.

**Cost.** A source that returns after a week starts without a baseline.

**Test.** `TestCheckpointOfAnEndedSourceIsErasedWithTheReadings` in `internal/operator/meterinput`.
