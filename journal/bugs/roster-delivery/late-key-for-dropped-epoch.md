# A returning meter retried the late key of a dropped epoch

**Found by** the model that tested the fixes. A meter that was dark through four epochs was missing from every total until the next roster change.

**Cause.** The fog nodes list a dropped epoch until their next config. The center refused the late key for it, and the sync started again at the same entry.

**Fix.** If the upload is refused and a later epoch has begun, the meter stores the header alone and goes on.
Sending a new config at each drop would instead expose earlier firmware sooner to [the bug of two missed epochs](dark-through-two-epochs.md).

**Cost.** None.

**Test.** `TestMeterSkipsTheLateKeyOfADroppedEpoch` in `internal/verify/simtest`.
