# A relay is left out if every replica loses its new address

**Found by** seeds 7301060 and 7301085 of `TestSeeds`, which the model that fixed the NAT bugs traced. This bug is open.

**Cause.** Meters restarted at new ports and announced them. All three replicas then got empty or old disks before the center had the addresses, which it gets twice per interval.
A relay sends nothing routed until it is asked, or until its retry after the deadline, so the fog keeps asking at the old address.

**Not tried.** Such a relay cannot tell that from a fog that has yet to ask. An unasked second send [cost an ordinary storm more than it gained](bug-slow-links-open.md) without relays.

**Test.** `TestRelayWhoseNewAddressIsLostWithEveryDiskIsNotLeftOut` in `internal/verify/simtest` is expected to fail. Without the new addresses its totals are complete.
