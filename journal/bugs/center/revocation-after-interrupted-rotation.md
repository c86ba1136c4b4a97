# After an interrupted `rotate-keys`, `revoke-keys` revoked the keys in use

- **Found by** the model that tested the center's fixes, by reading.
- **Symptom.** With the operator's `deployment.yaml` from before the rotation, the revocation succeeded although every roster had the previous keys.
- **Cause.** The check took the current serial from the operator's file, and the revocation from the directory's, which a rotation writes first.
- **Fix.** Both use the directory's, which the revocation compares again under the lock.
- **Cost.** None.
- **Test.** `TestKeyRotation` in `internal/verify/operationstest`. The script shows the bug on the earlier program.
