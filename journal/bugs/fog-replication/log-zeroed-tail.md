# A fog log whose end was zeroed reported no damage

**Found by** the model that tested guards. The node started without its last synced records, and logged nothing.

**Cause.** Zeros at the end are also what a crash leaves of an append, and so is a shorter file. The log alone cannot tell them apart.

**Fix.** After each fsync, the node overwrites `records.size` with the log's nonce and size. A log whose valid frames end before that size is damaged.

**Wrong guess.** This was first thought to need a second fsync. It does not: the size is written after the data is durable, so a crash can only leave it too low or invalid.

**Cost.** One write of 33 bytes for each append, and no change of the log's format. After a power cut the size may lack the last seconds, whose loss then still passes for an interrupted append.

**Test.** `TestLossOfSyncedFramesCountsAsDamage` in `internal/fog/store`, which fails without the comparison.
