# Replacing a substation's fog node made a signed file unusable

- **Found by** the model that tested the operator's tools.
- **How it showed:** `roster apply` refused the file of a substation's first neighborhood with `replica 4 is not a fog node`.
- **Cause:** the file names its first replica by number, and a replacement has a new one.
- **Fix:** a first replica that the center no longer has is mapped to the current node of its substation.
- **Cost:** none known.
- **Test:** `TestNewNeighborhoodGetsTheSuccessorOfItsReplacedPrimary` in `internal/operator/admin`.
