# The inverse of a signed label change had no effect

- **Found by** the model that tested the operator's tools.
- **How it showed:** it was accepted, and the mistaken phase stayed once the first file was applied.
- **Cause:** the queue stored only the difference from the center's roster, which lacked the mistake.
- **Fix:** a label that the queue has had stays in it until a roster that is signed afterwards has it, as a join does. The same holds for the kind of subtotals.
- **Cost:** none.
- **Test:** `TestInverseOfASignedLabelChangeWaits` in `internal/authority`.
