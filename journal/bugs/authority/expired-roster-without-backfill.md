# A reset, a closure or a large removal lost the totals since an expiry

- **Found by** the model that wrote the [backfill](expired-roster-cannot-be-extended.md).
- **How it showed:** the totals since the expiry stayed `no_roster`. After a missed move out of an expired neighborhood, the backfill lacked that meter.
- **Causes:** a meter that leaves got no key in the backfill, which needs 90% of them. A reset did not know where the center's roster ends. And an abandoned amendment replaces the center's version in the archive.
- **Fix:**
  - If the other keys are too few, the meters that leave get theirs, which the proposal now carries. They share the newcomers' 6 seats, because the operator may collect them.
    If that leaves too small a committee, the backfill needs the exception `closure` or `holders`, as the change itself does within 7 days of the expiry.
  - A meter has one unused key, so a merge needs it in the backfill and in the destination. A meter now shares a key between neighborhoods as it did between epochs, for 45 days in all.
    An amendment cannot shorten its epoch, so there the meter signs a late key.
  - A reset is signed with a backfill from the expiry of the version that the center claims, or of the archive's. `roster apply` and `center restore` skip it if the center has no gap, so a forged roster cannot block the reset.
  - Each signing step stores its joins and removals. Undoing them gives the members of the center's version.
- **Rejected:** refusing a merge until a renewal is applied, because the renewal after a missed merge carries that merge. Taking the center's members from the proposal, which would let the operator choose a home's peers.
- **Result on real processes:** 34 meters, an expiry after 12 intervals of 2 s, and then a merge (twice), a closure with a removal of 6 of 22, a split, a reset, a move into an amendment, or a missed move.
  Every total of the 7 runs was published and exact. One total lacked one meter, whose late key came after its seal.
- **Cost:** earlier firmware refuses the shared key in the destination, and misses that epoch, so a new merge is [now refused](merge-backfill-old-firmware.md). The destination's epoch is up to 15 days shorter. Proposals and the archive have more fields.
  Over 7 days after the expiry, a closure without the exception has no backfill, and the review says so. That is the only closure after which the operator may collect meters that still have their keys.
- **Tests:** `TestEveryChangeBackfillsAnExpiredRoster`, `TestBackfillKeepsTheMeterOfAMissedMoveInItsSource` and `TestBackfillExposesNoCommitteeWithoutAnException` in `internal/authority`, and
  `TestDestinationSharesAKeyOfTheSourceWithinItsLifetime` in `meter`. Each failed without the fix.
