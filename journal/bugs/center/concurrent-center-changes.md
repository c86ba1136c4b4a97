# Overlapping changes of center nodes left a wrong list in every `config.yaml`

- **Found by** the model that tested the operator's tools. The last release has it too.
- **How it showed:** a second `node drain` or `node replace` ran while a drain waited. Both succeeded, but the files listed a removed node, or lacked a new one. A later restore had no quorum, or too few members.
- **Cause:** each command read the deployment directory at its start, and wrote from that copy. The commands for certificates and center keys did so too: a node that was added during one could get the previous keys or CA.
- **Fix:** every change locks the directory, and reads it again. A lock for the whole command would be simpler, but a drain that waits for a node would block the command that creates another.
  `center revoke-keys` fails if the keys were rotated after its check, because it would now revoke those in use.
- **Cost:** a change waits up to a minute for another's writes. The directory's file system must support `flock`, as the roster queue's already must. Copies of the directory do not share the lock.
- **Test:** `TestChangeKeepsThoseSinceTheDirectoryWasOpened`, `TestConcurrentChangesAreSerialized` and `TestRevocationFailsAfterAConcurrentRotation` in `internal/operator/provision`, which fail without the fix.
