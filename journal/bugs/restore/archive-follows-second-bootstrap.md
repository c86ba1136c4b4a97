# The archive followed a second bootstrap

- **Found by** the model that tested restores.
- **Symptom.** Once the empty center had compacted the archive's last index, the archive took that for a gap, stored its snapshot and read "current". A restore had no outcome.
- **Cause.** Only the checksum of the last entry told the two logs apart, and a compacted node cannot check it.
- **Fix.** The archive and each fog node store the [bootstrap ID](second-bootstrap-overwrites-backup.md), and both ends of each connection compare it, so that one upgraded end suffices. Within a generation, the archive also refuses a snapshot with fewer outcomes or changes than its last. A fog node that has outcome copies and no stored ID has used a center with the ID 0.
- **Cost.** 10 bytes in each request and response of a fog node, and the file `bootstrap.yaml`. Starting a deployment over takes empty fog data directories and a new archive directory.
- **Tests.** `TestSecondBootstrapRefusesTheArchiveAndTheFogNodesOfTheFirst`, `TestArchiveRefusesAnotherBootstrap`, `TestNodeStaysWithItsFirstBootstrapAcrossRestarts`.
