# A reset after a forged closure changes final roll-ups

- **Found by** the model that tested the clients.
- **Symptom.** A stolen authority key closed a neighborhood. After the reset, a final fleet roll-up of 31,682 Wh became 43,128 Wh, and the last row before the closure lost `closing`. No signed total changed.
- **Cause.** The reset removes the closure, so the previous epoch covers the past again. Roll-ups had become final without those totals.
- **Still open, without an attempt.** A neighborhood's intervals can have no gap, in the ledger, the API and the exports, and a gap would give up totals that are now recovered. Refusing the reset would let a thief close a neighborhood for good.
- **Tests.** `TestResetAfterAForgedClosureReopensNoPastInterval` in `internal/center/service` is expected to fail. The script is `reset-changes-final-rollups`.
