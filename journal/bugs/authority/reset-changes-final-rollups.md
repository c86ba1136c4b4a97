# A reset after a forged closure changes final roll-ups

- **Found by** the model that tested the clients.
- **Symptom.** A stolen authority key closed a neighborhood. After the reset, a final fleet roll-up of 31,682 Wh became 43,128 Wh, and the last row before the closure lost `closing`. No signed total changed.
- **Cause.** The reset removes the closure, so the previous epoch covers the past again. Roll-ups had become final without those totals.
- **Still open, without an attempt.** A neighborhood's intervals can have no gap, in the ledger, the API and the exports, and a gap would give up totals that are now recovered. Refusing the reset would let a thief close a neighborhood for good.
- **Tests.** `TestResetAfterAForgedClosureReopensNoPastInterval` in `internal/center/service` is expected to fail. The script is `reset-changes-final-rollups`.

## Fixed: a reopened neighborhood starts a new span

At cluster version 5, the intervals from a closure that has begun to the next epoch count as settled, and get no outcome. The API splits the neighborhood's rows there, as it does for a change of site.
A closure that has not begun is still revoked, because no roll-up relies on it. `roster apply` refuses a reopening at version 4, whose ledger must behave as the release does.

- **Rejected:** moving the meters to a new neighborhood, which needs no change of the ledger, but changes the ID that every consumer has stored.
- **Cost:** the totals of that time are given up, where the reset used to recover them. A closed neighborhood's own roll-up is final only once its period has ended.
- **Missed at first:** the center had no answer for a settled interval without a record, so in the simulation the meters kept polling for those readings. It now answers as for a withheld total.
- **Tests:** `TestEpochAfterAClosureReopensNoPastInterval`, `TestReopeningChangesNoFinalRollupOrRow`, and the case `closure` of `TestRosterUnderALaterCertificateReplacesForgedOnes`.
