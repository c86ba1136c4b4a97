# A removed operator kept all rights

- **Found by** the model that compared the manual's promises with its earlier version. The manual stated the limit.
- **Symptom.** After `operator remove alice`, her certificate still changed the center, took backups and read dark meters, until the CA was replaced and every node restarted.
- **Cause.** The command only moved her directory. The center checked a certificate's role, and knew no operators.
- **Fix.** The ledger has the numbers of removed operators. A number is in every certificate of an operator and is never reused, so the list also covers certificates from before a rotation.
  The interceptors check it before a call, at each message of a stream and before a response. A command carries its operator, so the ledger rejects a change that was under way.
  The tokens that the operator created are revoked in the same change, since each is a copy of her access. The audit log says which they are.
- **Restores.** `--until` keeps later removals. A backup file lacks them, so the restore, and the `token create` that must follow it, read `retired/` of the deployment directory. So does `upgrade finalize`, for removals by the previous release.
- **Options that lost.** A revocation list in the TLS handshake misses open connections, and needs a copy to each node. A list of fingerprints misses earlier certificates.
  Waiting for the archive before the change, as other changes do, would keep the access for as long as the archive is down.
- **What remains.** A node that is cut off from the others still answers `status` to the removed operator, from its state before the removal.
- **Cost.** Cluster version 6. `operator remove` needs a quorum, and reads the audit log. `status` and a segment's transfer take one read barrier, of at most 0.5 s.
- **Test.** `TestRemovedOperatorLosesEveryMethodOnOpenConnections`, `TestRestoreUndoesNoRemovalOfAnOperator`, and `audit.sh` in `operationstest`.
