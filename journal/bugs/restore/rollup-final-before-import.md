# A feeder's roll-up was final before the import had moved a neighborhood to it

**Found by** a model that tested the API, by reading.

**Cause.** An import restores the feeder of each row, which the backup may predate. The roll-up of the true feeder had no pending total, and so was final.

**Fix.** No roll-up of a feeder, a substation or the fleet is final in the range of an open hold.

**Cost.** Those roll-ups wait for the import, or for `backup dismiss`.

**Test.** `TestRollupIsNotFinalWhileANeighborhoodCanJoinItsGroup` in `internal/center/api`.
