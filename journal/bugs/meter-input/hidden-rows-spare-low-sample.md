# A stale last row became the baseline of the next file

- **Found by** the model that tested [the fix for jumps](jump-before-low-run.md) and the stored rows. These widened an older bug, which `f674837` does not have.
- **Symptom.** One total had 2,884 Wh for 412, and another 80,000 for 20,000.
- **Cause.** A file ended with a stale sample from before a jump, so the rows since the jump seemed too high. The next file showed that the stored sample was the bad one, but only its own rows were refused.
- **Fix.** A file's first reading is refused if the search marks the row before it. The search also marks a single low sample if that is the stored one.
- **Cost.** At most that reading.
- **Test.** `TestStaleRowsAtTheEndOfAFileAreNoBaseline` in `internal/operator/meterinput` fails without the fix, as does the script of this name.
