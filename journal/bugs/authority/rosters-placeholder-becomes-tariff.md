# One `NA` as a tariff class ended the subtotals

- **Found by** the model that tested rosters.
- **How it showed:** one cell with `NA`, `#N/A`, `None`, `N/A`, `Null` or `-` became a class of one meter, and the sync planned an epoch without subtotals.
- **Cause:** only IDs were checked for placeholders and for a spreadsheet's errors.
- **Fix:** such a class is an invalid cell, so the meter keeps its label, with a warning.
- **Cost:** a real class with such a name must be renamed. Until then its meters keep their labels, but a new meter counts as one with an empty cell.
- **Test:** `TestPlaceholderIsNoTariffClass` in `internal/operator/inventory`.
