# `settled_at` had several formats in one column

- **Found by** the model that tested the exports.
- **Symptom.** pandas refused a column with both `…:39Z` and `…:39.12Z`.
- **Cause.** Go drops the trailing zeros of a time.
- **Fix.** CSV and JSON always have three decimals. A format in the field's tag would also bind the readers of old files, so the writer pads the encoded row.
- **Cost.** One copy of each JSON row. A day file that spans the upgrade has both forms.
- **Test.** `TestSettledAtHasOneFormat`.
