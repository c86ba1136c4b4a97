# A long ID kept `neighborhood routes` from writing its files

- **Found by** the model that tested the limits.
- **How it showed:** "file name too long" for 45 Greek letters, and no file for any later neighborhood.
- **Cause:** percent-encoding triples each byte.
- **Fix:** a name that would be too long encodes only `/` and `%`, and failing that is a prefix and a hash. Every name that worked stays.
- **Cost:** none.
- **Test:** `TestEveryIDHasARouteFileOfItsOwn` in `internal/operator/admin`.
