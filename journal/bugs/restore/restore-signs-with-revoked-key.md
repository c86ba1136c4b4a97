# A restored center signed totals with a revoked key

- **Found by** the model that tested restores again, after the release.
- **Symptom.** Its backup predated a rotation of the center's keys and their revocation, so its totals failed `verify` for good.
- **Cause.** The latest roster selects the signing key, and the restore lacked that roster.
- **Fix.** The node that decrypts a total signs it with the current key if the roster's is revoked.
- **Limit.** The ledger itself signs a total that expires, and cannot read a node's files. So a neighborhood that stays under the revoked keys for 7 days gets such rows with them.
- **Tests.** `TestNoTotalIsSignedWithARevokedKey`.
