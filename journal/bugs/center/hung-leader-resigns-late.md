# A leader with a hung disk and one broken link stopped the center for 52 s

- **Found by** the model that tested the center's fixes. It was a regression of [the fix for slow disks](slow-disk-prevents-election.md).
- **How it showed:** the leader could not reach one follower, and then its disk hung. The two followers were a healthy quorum, but no total was published for 52 s.
- **Cause:** a leader waited 51 s whenever the others did not commit without its disk, on the assumption that a successor would need that disk too.
- **Fix:** it waits for three times the duration of its recent writes, from 5 s to 51 s. A disk that is always slow has shown that in the election, and a disk that hangs has not. On real processes the slowest total now takes 6.1 s.
- **Cost:** in a bare quorum, the first write of over 5 s causes an election. A disk that was slow before it hung still delays the resignation.
- **Test:** `TestLeaderWithHungDiskAndBrokenLinkResigns` in `internal/center/consensus/memnode`.
