# A restart after a round trip made a meter encrypt its backlog under a dropped epoch

- **Found by** the third model that checked clients' histories.
- **Symptom.** A dark meter was moved away and back. It synced with its first neighborhood, and restarted before it had the other one's roster. 6 of 6 totals there stayed withheld for good. With the fix all are published.
- **Cause.** The meter never saw the end of its first epoch, which the center had dropped. Only `servedFrom` kept that epoch from covering the trip. It was volatile, while the confirmation that needs it was stored.
- **Fix.** It is stored, [at each change](../clocks/restart-before-first-ack.md). A manifest also reset `servedFrom`, so a replica that still listed the dropped epoch did the same without a restart. It now falls only at the end of a sync.
- **Cost.** One more record per neighborhood.
- **Test.** Both cases of `TestReadingOfARoundTripWaitsForItsOwnEpoch` in `meter` fail without the fix. `scenarios/finds/restart-revives-dropped-epoch.py` shows it on real processes.
