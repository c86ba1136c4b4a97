# Six slow meters of 26 blocked every undated change

- **Found by** the model that tested the fixes for clocks. It was a regression of the check against a fast center clock.
- **How it showed:** with the clocks of one small mesh an hour behind, the center refused `repair suspend` and a feeder change in another mesh.
- **Cause:** the meters' time was the lower median over the fog leaders, so the slower of two decided.
- **Fix:** each leader's value is weighted by the number of meters in the meshes that it leads.
- **Cost:** one pass over the meshes for each change. A leader still states one value, from a sample of one mesh, so a change may need a second attempt if a single fog node leads most meters and many of them are slow.
- **Test:** `TestMetersTimeIsThatOfMostMeters` in `internal/center/clock`.
