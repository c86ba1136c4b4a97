# The file of a cancelled split was half applied after its cancellation

- **Found by** the model that tested the fixes of epochs. It is a regression of [the discarding of new neighborhoods](refused-split-blocks-source.md).
- **How it showed:** a split was signed, its cancellation was applied, and then the split's file. Six meters were enrolled twice, and every total of the new neighborhood was withheld.
- **Cause:** `roster apply` judged each neighborhood by its own version. Abandoning any other move raises the version on both sides, but a discarded neighborhood stays at version 0, so its roster still looked needed. `center restore` made the same mistake.
- **Fix:** a signed file lists each move that creates a neighborhood, with the source's version. If the center has reached that version without the neighborhood, both commands skip its rosters and its placement, like any abandoned roster.
- **Rejected:** putting the closure into the cancellation's file, which the center refuses if the name is taken. Refusing the split's file, which may have changes of other neighborhoods.
- **Cost:** one more field in the signed file of version 4. The file of an earlier release lacks it, but its split has no links, and is never discarded.
- **Test:** `TestSplitFileChangesNothingAfterItsCancellation` in `internal/authority` and `TestRestoreSkipsADiscardedSplit` in `internal/operator/enrollment` failed without the fix.
