# An applied rotation returned to the queue

- **Found by** the model that tested rosters.
- **How it showed:** after each renewal the queue listed it again, and the next proposal replaced that renewal.
- **Cause:** neither `roster apply` nor `roster renew` writes the queue, and each reader looked for the rotation in the latest roster only.
- **Fix:** any later epoch counts, unless it is a renewal that has not replaced the earlier ones. It must also have the center's keys of the request, so an earlier file no longer takes a rotation of keys out of the queue.
- **Cost:** a new field in the queue.
- **Test:** `TestAppliedRotationDoesNotReturnAfterARenewal` and `TestEpochWithEarlierCenterKeysIsNotTheRequestedRotation` in `internal/authority`.
