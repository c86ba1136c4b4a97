# A repeated `node drain` did not wait for the new replica

- **Found by** the model that tested the operator's tools.
- **How it showed:** a drain timed out because a firewall blocked the replacement. The same command then succeeded at once, with 2 of 3 replicas serving.
- **Cause:** it waited only for meshes that listed the node when this attempt began, and the first attempt had moved them.
- **Fix:** before it moves anything, `drain` records the node's meshes and their replicas in `fog-N/drain.yaml`. Waiting for every recent replica would need no file, but an unrelated dead node would block every drain.
- **Cost:** one new file in the deployment directory.
- **Test:** `TestMistakesAndOutages` in `internal/verify/operationstest`.
