# Overlapping `node replace` commands chose the same fog number

- **Found by** the model that tested the center's fixes.
- **Symptom.** One failed with "directory is not empty", and succeeded when it was repeated.
- **Cause.** The number was chosen, and conflicts were checked, before the directory was locked. `node add` shared that code.
- **Fix.** `AddFogNodes` does both under the lock.
- **Cost.** The lock is held for all nodes of a command, instead of for each.
- **Test.** `TestConcurrentlyAddedFogNodesGetDistinctNumbers` in `internal/operator/provision`, which fails if the number is chosen before the lock.
