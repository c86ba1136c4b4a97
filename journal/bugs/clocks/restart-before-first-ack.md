# A restart before the first final ack still revived a dropped epoch

- **Found by** the model that tested the [first fix](../roster-delivery/restart-revives-dropped-epoch.md).
- **Symptom.** 6 of 6 totals of the round trip stayed withheld.
- **Cause.** `servedFrom` was stored only with a final ack's confirmation. But any request with the stored generation confirms the roster too.
- **Fix.** It has its own record, which is committed at each change.
- **Test.** `TestReadingOfARoundTripWaitsForItsOwnEpoch/restart_before_an_ack` in `meter` fails without the fix, as does the script of this name.
