# A restored center of six had no quorum with one machine gone

- **Found by** the model that tested the center's fixes. The last release has it too.
- **Symptom.** No leader, so `node drain` of the absent node failed as well.
- **Cause.** A cold start omits no voter if too many disks are empty, and a restore begins with all but one empty.
- **Fix.** Empty disks do not count while the latest position in any reply is a restore's checkpoint, and no voter is from another cluster. That count only detects faults beyond the tolerated ones. Within those, some reply has every committed entry, so none exists.
- **Cost.** One such fault is no longer detected: the restored node returns to its checkpoint, all other running nodes lose their disks, and one is absent.
- **Limit.** 3 or 5 nodes [still need all](../center/odd-cluster-cold-start.md). The manual says how to restore with fewer.
- **Test.** `TestRestoredClusterStartsWithOneVoterAbsent` in `internal/center/consensus/memnode` fails without the fix. `TestRestoredClusterCountsEmptyDisksAfterItsFirstCommit` bounds it.
