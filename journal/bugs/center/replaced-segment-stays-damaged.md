# A file from a backup did not repair a segment that was damaged on every node

- **Found by** the model that made the [independent check of history](../../independent-check-history.md).
- **How it showed:** The operator copied the file into one node's `segments/`, as the manual says. The finding stayed, and the other nodes never got it.
- **Cause:** The mark of the damage outlived the file, until the next scrub a day later. A node gives no marked file to a peer.
- **Fix:** `Store.Fetch` verifies its own file again if no source supplies one.
- **Test:** `TestFetchAcceptsAFileThatAnOperatorHasReplaced` in `internal/center/segment`.
