# At cluster version 4, `neighborhood update` failed if a flag kept the present value

- **Found by** the model that tested the operator's tools.
- **How it showed:** `--feeder feeder-7 --substation s0` exited 1 for a neighborhood that was in `s0` already.
- **Cause:** version 4 may take such a value for a withdrawal, so the command refused the whole change.
- **Fix:** it omits a field that has the value both before and in the first interval. It still refuses one that would withdraw a stored change.
- **Cost:** until the finalization, such a field is not pinned against a change that is entered later for an earlier time.
- **Test:** `TestChangeAtV4OmitsOnlyFieldsThatItCannotWithdraw` in `internal/operator/admin`.
