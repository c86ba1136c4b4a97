# A center whose disks were mostly empty resumed from a survivor that lagged

**Found by** a reading of the limits in docs/promises.md (K10). Confirmed outcomes vanished, and could be computed again.

**Cause.** A cold start with all voters accepted any number of empty disks, because the first start after a restore has them.

**Fix.** A gate reply says whether its sender has applied an entry since the bootstrap or restore. If one has, and most voters are empty, the gate stays closed and logs the remedy.
The last term of the log cannot replace that field: a restored leader appends entries before any peer has its snapshot, and a power cut then would block it for good.

**Cost.** Such a center needs a restore. `GateReply` has a new field. A majority of old disks, unlike empty ones, cannot be detected.

**Test.** `TestMajorityOfEmptyDisksNeverResumesFromASurvivor` and `TestRestoredClusterSurvivesAPowerCutBeforeItsFirstCommit` in `internal/center/consensus/memnode`.
