# `--until` failed if an undone move had created a mesh

- **Found by** the model that tested restores.
- **Symptom.** It failed with "another command has changed mesh", or with "mesh 3 does not exist".
- **Cause.** A move creates its mesh implicitly, and the restore took a later `mesh set` for that mesh's creation.
- **Fix.** It keeps only the meshes of new neighborhoods. It takes each from the changes or from the later state, and finds it by name, because the numbers shift once a mesh is undone.
- **Tests.** `TestUntilUndoesAMeshUnlessANewNeighborhoodIsOnIt`.
