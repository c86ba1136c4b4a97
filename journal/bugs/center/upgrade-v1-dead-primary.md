# The upgrade from format 1 cut off a neighborhood whose primary was dead

**Found by** the model that tested the operator's tools. Its meters knew no running replica of the new mesh.

**Cause.** One known replica sufficed, and the shared primary always is one.

**Fix.** The mesh has a majority of each neighborhood's known replicas. A log that an earlier release has converted keeps the earlier rule, or nodes would differ.

**Cost.** Such a mesh has more replicas.

**Test.** `TestMigrationKeepsAMajorityOfEachReplicaList` in `internal/center/ledger`.
