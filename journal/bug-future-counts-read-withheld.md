# After center clocks were ahead, healthy totals read `withheld` from their close on

- **Found by** the model that tested the center.
- **How it showed:** a fog leader changed while the center was 15 intervals ahead. After the correction, each of those totals read `withheld` with 0 meters until its freeze.
- **Cause:** the new leader counted future intervals by the center's time. The center hid such a count only while its interval was open.
- **Fix:** the periodic `Expire` command deletes every count whose cutoff has not passed. A fog leader starts a total again when its clock steps back, so it repeats a count that is still due. Waiting for the meters' time at the fog instead would leave a blackout without any count.
- **Cost:** none known.
- **Test:** the last script of `internal/center/ledger/testdata/counts.txt`.
