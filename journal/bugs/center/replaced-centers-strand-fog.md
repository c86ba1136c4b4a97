# Replacing every center node cut the running fog nodes off

- **Found by** the model that tested the center, and the one that tested the operator's tools.
- **How it showed:** three center nodes were replaced and drained as documented. Every command succeeded, all fog nodes were `down`, and no total was published. A running `fogsum export` stalled too.
- **Cause:** a fog node dialled only `centers` of its `config.yaml`, and the export read `api_urls` once.
- **Fix:** each response lists the center's members. A fog node follows that list, and stores it in `centers.yaml` in its data directory until its configured list changes. It ignores a list without the address that it dialled, as behind a proxy. `drain` waits for a request of each running fog node. The export replaces its client when `api_urls` changes.
- **Cost:** about 20 bytes per center node in each response, and up to 30 s for a drain. The center does not know the API's addresses, so an export with `--url`, or with a copy of the configuration that nobody updates, does not follow. A fog node that is down meanwhile had [its own bug](stopped-fog-misses-new-centers.md).
- **Test:** `TestPoolFollowsAndStoresTheMembers` in `internal/fog`, and `TestTotalsAndTheExportSurviveTheReplacementOfEveryCenterNode` in `internal/verify/operationstest`.
