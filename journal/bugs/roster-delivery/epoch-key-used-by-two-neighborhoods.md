# Two neighborhoods held a meter's one unused epoch key

**Found by** the model that tested rosters. A meter that was scheduled to move back missed a whole epoch in one of them.

**Cause.** The meter uploaded its unused key as a late key in one neighborhood while the other's scheduled epoch listed it. The first installation spent it.

**Fix.** A late key is a new one. The installation keeps the former unused key as that epoch's spare key, which another roster can still take.
Simply keeping the unused key would let an operator prolong its life by late slots. The spare key is erased with its epoch, as it was before.

**What failed.** At first only the new key was tried. The mixed simulation found a next key that reached the center after its roster, and so became the late one. The meter now takes whichever key opens the grant.

**Cost.** Meter state version 3, with one more key per late epoch.

**Test.** `TestLateKeyLeavesTheUnusedKeyToAnotherNeighborhood` and `TestNextKeyThatArrivesAfterItsRosterServesAsTheLateKey` in `meter`.
