# One `roster apply` stopped every center node for good

- **Found by** the model that tested the center's fixes.
- **How it showed:** a roster listed other keys for an earlier serial than the center had. It was committed, and every node exited, again at each start.
- **Cause:** the fix for [an edited timing](timing-edit-diverges-replicas.md) made `Apply` compare a roster's keys with the local ones. The proposer compared only the current serial.
- **Fix:** the proposer compares the keys of any serial. The ledger records each serial's signing key from the rosters that passed this check, so one that an earlier release accepted stops no node.
- **Cost:** one field in the ledger's metadata.
- **Test:** `TestRosterWithOtherKeysOfAnEarlierSerialIsRefused` in `internal/center/service`.
