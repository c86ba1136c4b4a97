# Of two concurrent `mesh set` commands, one confirmed change could be lost

- **Found by** the model that tested the operator's tools.
- **How it showed:** `mesh set s0 --nat` and `mesh set s0 --cutoff 700ms` both succeeded, and the mesh had one change, in 6 of 20 pairs.
- **Cause:** each command read the mesh, and wrote the whole record. `node drain` did too, and `roster apply` chose a new mesh's number from its own read.
- **Fix:** a change carries the record that it was derived from, and the ledger refuses it if the stored one differs. A repetition still succeeds. `mesh set` then plans again; the other two fail, and can be run again.
- **Cost:** a new field in the change.
- **Test:** `TestMeshChangeFromAStaleRecordIsRefused` in `internal/center/ledger`, which fails without the fix, and ten pairs in `TestCenterGrowthColdStartAndRestoreFromTheContinuousExport`.
