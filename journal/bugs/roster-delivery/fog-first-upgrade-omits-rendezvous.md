# After an upgrade that began with the fog nodes, no meter got rendezvous nodes

- **Found by** the model that tested the operator's tools.
- **How it showed:** a mesh behind a NAT lost its replicas after the finalization, and published 0 of 37 totals.
- **Cause:** the list was only in the config, which a fog node fetches again only for a new version. An older center node had left it out. The list followed no `node add`, `node drain` or failure either.
- **Fix:** each replica asks for the lists of its meshes with a poll, eight times per interval, and with every poll until a center node answers. A meter renews its list every one to two days.
- **Considered:** fetching every config again at the finalization. That repairs one upgrade, at the price of all rosters and grants of the fleet, and leaves the other stale lists.
- **Cost:** two fields of the exchange, which the previous release ignores. One more exchange for each meter in one to two days, and a flash write only if the list has changed.
- **Test:** `TestReplicaServesTheCentersCurrentRendezvousNodes` in `internal/fog/node`, and `TestMeterReplacesRendezvousNodesThatHaveFailed` in `simtest`.
