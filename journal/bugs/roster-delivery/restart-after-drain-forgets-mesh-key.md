# A replica that restarted after a drain forgot the former mesh key

- **Found by** the model that wrote the drain of a relayed mesh, as a known issue.
- **How it showed:** with the remaining replicas restarted, the next total of 1,000 relaying meters had 251 of 500 reports at its deadline, in virtual time.
- **Cause:** the former key was only in the memory of the replicas that had seen it change.
- **Fix:** from cluster version 6 on, the ledger keeps the public input of a mesh's former key and the time of the change. The config carries the key, and a replica accepts it for three intervals from that time. Before the finalization, replicas still have only their memory. The same total now takes 34 to 37 s.
- **Cost:** two fields each in the ledger's mesh and in the config. A new replica learns the former key too.
- **Test:** `TestRestartsAfterADrainOnARelayedMeshDelayNoTotal` in `simtest`.
