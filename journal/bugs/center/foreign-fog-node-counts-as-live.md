# A fog node of another bootstrap counted as live

- **Found by** the model that tested the center's fixes.
- **How it showed:** the center moved the replicas of a mesh to three fog nodes whose requests it refused, and the mesh published nothing.
- **Cause:** `RecordRequest` counted a request as a contact without the check of the bootstrap ID, which follows it.
- **Fix:** both use `IsOtherBootstrap`, so the node is down for `status` and for repairs.
- **Cost:** none.
- **Test:** `TestOnlyARequestOfANodeThatCanServeIsAContact` in `internal/center/service`.
