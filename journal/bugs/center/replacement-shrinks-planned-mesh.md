# A fog node that was replaced between planning and `roster apply` was left out of a new mesh

- **Found by** the model that tested the operator's tools.
- **How it showed:** a new mesh had one replica, and `status` called it complete.
- **Cause:** only the first replica got its successor. Removed backups were dropped, and nothing filled the list.
- **Fix:** every replica gets its successor, and the placement fills the list to its planned length. If too few nodes are up, as during a restore, it takes nodes that are down, which the center can replace later.
- **Cost:** none.
- **Test:** `TestNewNeighborhoodKeepsItsReplicaCountAfterNodesHaveBeenRemoved` in `internal/operator/admin`. A test of `enrollment` had required the short list, and now requires three replicas.
