# A drain that a restore had undone could not be repeated

**Found by** the model that tested the center's fixes. It came with [the record of a drain](../center/drain-repeated-skips-handover.md).

**Cause.** The record was written to the node's directory, which the first drain had retired.

**Fix.** It is written to the retired directory in that case.

**Cost.** None.

**Test.** `TestDrainOfARetiredNodeCanBeRepeated` in `internal/operator/provision`.
