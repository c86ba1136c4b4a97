# A sync put every swapped three-phase home on one phase

- **Found by** the model that tested the operator's tools.
- **How it showed:** nine daily swaps turned 30, 30 and 30 such homes into 36, 27 and 27.
- **Cause:** the phases took turns by the neighborhood's size, which a swap leaves unchanged.
- **Fix:** such a meter takes the phase with the fewest three-phase homes. A meter without any label takes one that has lost a meter. A swap also inherits from an earlier row of its file.
- **Cost:** none.
- **Test:** `TestSwapsInAnExportKeepTheLabelsOfTheirHomes` and `TestSwapTakesTheLabelOfAnEarlierRow` in `internal/authority`.
