# `node add` from an outdated deployment directory overwrote a running fog node

- **Found by** the model that tested the operator's tools.
- **How it showed:** a file with two substations gave the running fog-4 another address and key.
- **Cause:** only the first new number was compared with the center, and that node had been drained.
- **Fix:** the command refuses if the center has any number from the directory's next on.
- **Cost:** none. The center does not remember drained nodes, so a copy that lacks only those still reuses their numbers.
- **Test:** `TestOutdatedDirectoryIsRefusedAlsoIfItsNextFogNumberWasDrained` in `internal/operator/admin`.
