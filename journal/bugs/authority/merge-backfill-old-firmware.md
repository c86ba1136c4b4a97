# A merge of an expired neighborhood stopped the totals of its destination

- **Found by** the model that tested the backfill. It is a regression of the [backfill before a merge](expired-roster-without-backfill.md).
- **How it showed:** 11 meters of the fourth release refused their destination's epoch, whose totals were all `dropout` with 10 of 21.
- **Cause:** the backfill and the destination's new epoch both need the meters' one unused key. That firmware shares no key between neighborhoods, and an upload does not show the firmware.
- **Fix:** the authority refuses such a merge, split or move, and names the neighborhood to rotate first. With that firmware, a rotation and then the merge gave only complete totals.
- **Cost:** a second signature and [up to a day](merge-after-renewal.md), also with the new firmware.
- **Still open:** the key is shared where no rotation can come first: in the epochs that carry a missed merge or large move, in a reset and in a cancellation. A refusal would block both neighborhoods for good, and omitting the backfill loses totals with any firmware.
- **Tests:** `TestMergeOrSplitOfAnExpiredNeighborhoodFollowsItsRotation` in `internal/authority` failed without the fix. It replaces the case `merge` of `TestEveryChangeBackfillsAnExpiredRoster`, which now has a missed merge.
  `TestMissedMergeOfAnExpiredNeighborhoodSharesNoKey` is expected to fail.

The [chain](../../roster-chain.md) has since closed what was open here.
