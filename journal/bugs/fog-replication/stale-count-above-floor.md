# A total kept its old count after it had met its floor

- **Found by** an earlier trial of late totals (K12).
- **Symptom.** Until its seal, a late total with enough reports read `withheld`, and `status` named the returned meters as missing.
- **Cause.** The leader sent counts only below the floor, and left the rest to the freeze, which can take an interval, or wait for share holders.
- **Fix.** If the total is still not sealed one cutoff (45 s) after both its floor and its deadline, the leader sends one more count, which makes it `pending`.
  That is the lag of any other count. Sending it at once was rejected: it adds a ledger entry for each total of a backlog, and makes totals overdue that are about to be published.
- **Cost.** A total that waits for holders is now overdue, and alerts.
- **After a failover** the old count at first stayed, because a leader withdrew only its own. It now assumes one for each total that it has opened after the cutoff, which can cost one needless ledger entry.
- **Test.** `TestUnsealedTotalWithdrawsItsCountBelowTheFloor` and `TestNewLeaderWithdrawsTheCountBelowTheFloor`, which failed before that, in `internal/fog/node`.
