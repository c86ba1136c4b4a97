# Retries of key uploads collapsed a mesh behind a NAT

**Found by** a run on real processes of 1,500 meters on five border routers behind one NAT. It published none of its 6 totals in 585 s, while the same file passed in virtual time.

**Cause.** The simulator's first close follows its key setup by 5 s, and 808 uploads of the next epoch's key still had no reply. An upload that has begun went on outside the idle period, so their retries fell between 2 and 7 s after the close, and collapsed the mesh.
In virtual time minutes lie between the two. In the field, any uploads that a slow center leaves unanswered just before a close would do the same. This may be the collapse that [an earlier run](../../load-behind-a-nat.md#result) left unexplained.

**Fix.** Behind a NAT on a full link, such a retry waits for the idle period, unless a reading or a share request waits for the sync. Three runs then published all 6 totals within 115 s, with at least 99.97% of the live meters.

**Not traced.** Most reports of the failing run had arrived by 400 s. Its totals had dark meters, and probably waited for the next collection, as [late ones behind a NAT](../../nat-overload.md) do.

**Test.** `TestKeyUploadIsRetriedDuringACollectionUnlessTheLinkBehindANATIsFull`.
