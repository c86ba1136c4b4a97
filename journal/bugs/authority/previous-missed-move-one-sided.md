# A missed move of the fourth release stayed one-sided after the upgrade

- **Found by** the model that tested clients and upgrades.
- **How it showed:** the fourth release signed a move or merge that missed its time. After the upgrade, a rotation of the source retired two live meters, one of the destination put them in both neighborhoods, and the fleet's renewal was refused.
- **Cause:** the steps of an archive of version 3 have no links, on which [one-sided-move](one-sided-move.md) relies.
- **Fix:** `migrateSteps` derives them when the archive is read. A meter's join version identifies the destination's step, and the end of its former enrollment the source's. Of several source steps with that interval it links the last.
- **Cost:** that link can require both neighborhoods in a proposal although the move was applied. A split has no stored placement, so its own file must be applied before a later file for its source.
- **Open:** a split whose source has another step with the same interval gets no link. The archive does not say which step is the split. A link from a later step would discard a neighborhood that the center has, and one from an earlier step would make `roster apply` skip a creation that is planned again.
- **Test:** `TestMigratedStepsEqualRecordedSteps`, `TestMissedMoveOfVersionThreeIsCarriedOnlyWithBothSides` and `TestMissedSplitOfVersionThreeIsDiscarded` in `internal/authority`, and the script `previous-missed-move-one-sided`. `TestMissedSplitOfVersionThreeWithASimultaneousFileIsDiscarded` is expected to fail.

The [chain](../../roster-chain.md) has since closed what was open here.
