# A restore loses the totals that were published after the last export (open)

**Found by** a reading of the limits in docs/operations.md (K7).

**Cause.** Fog nodes and meters delete the reports of a settled total. Its only copies are on the center and in exports.

**Fix.** Partial. An offline backup of any surviving disk has [every total that it received](bug-offline-backup-lacks-applied-roster.md), and a restored center [publishes each total whose reports remain](bug-drill-holds-provisional-totals.md).
If every center disk is lost, nothing is left to compute the others from. Fog nodes would have to keep signed outcomes, which is a new stored format and protocol.

**Cost.** None.

**Test.** `TestRestoreKeepsATotalThatNobodyExported`, expected to fail, in `internal/center/ledger`.
