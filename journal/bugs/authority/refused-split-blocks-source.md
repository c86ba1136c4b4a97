# A signed move into a new neighborhood could not be given up, and blocked its source

- **Found by** the model that tested the operator's tools.
- **How it showed:** a split was signed, and `neighborhood rename` took the new name before the file was applied. The center refused that file, and the authority refused every later proposal for the source, whose roster would have expired.
- **Cause:** [the fix for one-sided moves](one-sided-move.md) requires both sides of a missed move in one proposal. No command but the move itself can name a neighborhood that the center never had. The rename did not read the queue.
- **Fix:** if such a move is missed or cancelled, a proposal for the source discards the new neighborhood: the archive closes it, and its meters return. The signed file omits the closure. The move can be planned again under any name. The two steps stay linked, in case the first file is applied after its cancellation. `neighborhood rename` refuses a name that a queued proposal creates.
- **Rejected:** carrying the new neighborhood in the source's next file. With its name taken, the center would refuse the whole fleet's renewal.
- **Cost:** the operator holds the discarded roster, so discarding needs the exceptions `closure` and `move`, and another name needs `overlap`. The returning meters count as newcomers. New meters of the discarded neighborhood must be added again. A rename needs the queue's directory.
- **Test:** `TestRenewalDiscardsAMissedSplit` and five more in `internal/authority/discard_test.go` failed without the fix. On real processes, the rename is refused. With that guard bypassed by another `--queue`, both a renewal and the move under another name are applied, and totals continue.
