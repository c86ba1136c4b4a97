# An edited `timing.cutoff` gave one total two final outcomes

- **Found by** the model that tested the center.
- **How it showed:** the cutoff was raised in each `deployment.yaml` during a rolling restart. One node then served totals as `published` that the others later signed as `withheld`.
- **Cause:** `Apply` took the timing from the local file, so nodes judged one committed freeze differently. Its other local inputs are the deployment ID and the signing key, of which only the serial was checked.
- **Fix:** every command carries its proposer's ID and timing, and the first one that is applied stores them. A node whose file differs stops, at its start or at that command. So does one whose interval differs from a roster's, or whose signing key differs from the first that a roster has listed for that serial.
- **Cost:** ledger format 4, so all center nodes are upgraded together, and about 40 bytes per log entry. The cutoff and deadline change only with `mesh set`. Entries of format 3 are replayed with the local timing, as their release did. Replicas that have already diverged are not repaired.
- **Test:** `TestNodeWithAnotherDeploymentFileStops` and `TestFirstCommandAfterAnUpgradeFixesTheTiming` in `internal/center/ledger`. `TestNodesUpgradedAtAnyLogIndexAgreeWithTheRelease` has logs that `f674837` wrote.
