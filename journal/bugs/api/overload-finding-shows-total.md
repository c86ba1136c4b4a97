# The finding `feeder_overload` showed a total to a token without the scope `totals`

- **Found by** the model that tested the limits, by reading.
- **Symptom.** `/v1/findings` gave the exact load of an overloaded feeder with the scope `health` alone. For a feeder with one neighborhood, that is its total.
- **Cause.** The detail of a finding was the same for every token.
- **Fix.** Without the scope `totals`, the detail has no figure.
- **Cost.** None.
- **Test.** `TestOverloadFindingShowsItsLoadOnlyWithTheScopeTotals` in `internal/center/api`.
