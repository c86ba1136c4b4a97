# A feeder's roll-up was final and complete in mid-period, and then changed

- **Found by** the models that tested the API and checked client histories.
- **Symptom.** The last neighborhood left a feeder, and the day's roll-up read `final` with 5,602 Wh. A neighborhood
  joined later that day, and it read 9,342 Wh.
- **Cause.** `final` and `complete` came from the gaps alone. A group whose neighborhoods have all left or closed has none.
- **Fix.** A feeder, substation or fleet also needs the ledger's latest settled interval to have reached the period's
  last, because the ledger accepts a site change for any later one. That interval is read before the directory.
  The clock is not enough: `--from` may lie in the past.
- **Cost.** Such a roll-up has no `total_wh` until its period ends, although `missing` is empty. If every neighborhood of
  the fleet closes in mid-period, that period becomes final only with the next settled total.
- **Test.** `TestRollupIsNotFinalWhileANeighborhoodCanJoinItsGroup` in `internal/center/api`.
