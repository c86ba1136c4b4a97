# After center clocks were ahead, healthy totals read `withheld` from their close on

- **Found by** the model that tested the center.
- **How it showed:** a fog leader changed while the center was 15 intervals ahead. After the correction, each of those totals read `withheld` with 0 meters until its freeze.
- **Cause:** the new leader counted future intervals by the center's time. The center hid such a count only while its interval was open.
- **Fix:** a count stores its time. One from the future is ignored until the withholding time of its interval (112.5 s), by which a leader has frozen or counted the total.
- **What failed:** deleting such counts. When the clocks had stepped back to a wrong time instead, it deleted valid counts, which no leader repeats (`TestSeeds`, seed 5).
- **Cost:** one field in a count. If the mesh has no leader at that time, the total reads `withheld` provisionally instead of `pending`, and is not overdue.
- **Test:** the script "a count from clocks that were ahead" in `internal/center/ledger/testdata/counts.txt`.
