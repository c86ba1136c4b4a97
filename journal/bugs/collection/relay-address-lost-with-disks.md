# A relay was left out if every replica lost its new address

**Found by** seeds 7301060 and 7301085 of `TestSeeds`, which the model that fixed the NAT bugs traced.

**Cause.** Meters restarted at new ports and announced them. All three replicas then got empty or old disks before the center had the addresses, which it got twice per interval.
A relay sent nothing routed until it was asked, or until its retry after the deadline, so the fog kept asking at the old address.

**Fix.** The leader backs up the addresses 3 s after a move. The delay doubles with each such backup in a half interval, so the restart of a whole mesh causes at most seven more.
That alone passed 30 of 30 seeds with the disks lost a minute after the move, and 28 of 30 with 4 s. The rest passed once [a head that is not asked sends its report](unnoticed-address-change.md).

**Cost.** Those ledger entries, of 128 addresses each.

**Test.** `TestRelayWhoseNewAddressIsLostWithEveryDiskIsNotLeftOut` in `internal/verify/simtest`, which failed without the fix.
