# A meter that was dark through two epochs or a reset never synced

**Found by** the model that tested rosters. It logged `unreachable` for 7 days after its radio returned. `dark-through-reset` is the same bug.

**Cause.** The fog ignores a report whose epoch it no longer has, and a meter suppressed its confirming sync for as long as a report went unanswered.

**Fix.** The sync is limited to about one request per interval instead. Reports of an epoch that the manifest no longer has are dropped: their totals are final.

**Cost.** One more datagram per meter and interval while the fog is unreachable.

**Test.** `TestMeterReturnsAfterTheCenterHasDroppedItsEpoch` in `internal/verify/simtest`.
