# A restore put a new neighborhood into another substation's mesh

**Found by** the model that tested the operator's tools. Its meters knew none of the replicas. With a mesh created after the backup, the restore failed instead.

**Cause.** A signed file named a mesh by number, and the center numbers meshes in order of creation.

**Fix.** The placement of a proposal has the definitions of its meshes. `roster apply` and the restore find a mesh by name, and create a missing one with its settings.
For an earlier file, a number counts only if that mesh has one of the file's replicas.

**Cost.** A proposal with new neighborhoods is larger. Its format is unchanged.

**Test.** `TestRestoreFindsEachMeshByItsSubstation` in `internal/operator/enrollment`.
