# A name with unusual spaces differed between files and commands

- **Found by** the model that tested the limits.
- **How it showed:** `/v1/meter` denied an enrolled meter, and a rating went to a second feeder.
- **Cause:** files normalized spaces, renames only accents, and lookups nothing.
- **Fix:** `table.NormalizeID` serves files, renames, lookups, the API's filters and the authority's flags.
- **Cost:** none.
- **Test:** `TestEveryNameOfANeighborhoodResolves` in `internal/operator/admin`.
