# A sync under a slow clock revived a dropped epoch

- **Found by** the model that tested the [fix for a restart](../roster-delivery/restart-revives-dropped-epoch.md).
- **Symptom.** A meter returned from a round trip with its clock an hour behind, and 6 of 6 totals stayed withheld.
- **Cause.** A manifest ended the unlisted epochs only if its second entry had begun by the wall clock, but confirmed the backlog in any case.
- **Fix.** It ends them whatever the clock says. The clock decides only whether readings are given up.
- **Test.** `TestReadingOfARoundTripWaitsForItsOwnEpoch/slow_clock` in `meter` fails without the fix, as does the script of this name.
