# After a cold start, 3 or 5 center nodes need every voter (K15, a stated limit)

- **Found by** the model that tested the center.
- **How it showed:** after a power cut that one machine did not survive, the other two of three elected no leader.
- **Cause:** the restart gate, which cannot tell an intact disk from one that was rolled back.
- **Fix:** none exists while a minority of old disks is tolerated. Let A and B commit an outcome, A stay absent, and B return with a disk from before it. B and C then hold exactly what they would if nothing had been committed, so a rule that starts them gives that total a second outcome. `models/gate` has this trace (`OmitOfOddCount`). The default of six nodes starts with one absent.
- **Cost:** none.
- **Test:** `TestColdStartOfAnOddClusterWaitsForEveryVoter` in `internal/center/consensus/memnode`. [cold-start](../../cold-start.md#no-added-input-removes-k15) has the proof.
