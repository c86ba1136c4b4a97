# A reset that cancelled a scheduled split later stopped both neighborhoods

- **Found by** the model that tested the last fixes of rosters.
- **Symptom.** With the exception `overlap`, the authority signed `reset --all --cancel-scheduled`, and the center refused it. The next renewal enrolled six meters twice, and every later total was withheld.
- **Cause.** The source took its meters back, while the reset of the new neighborhood kept those of its first interval.
- **First fix.** The authority refused that reset, so the split had to take effect.
- **Fix.** The reset closes a neighborhood whose creation it cancels, as `roster cancel` does. Returning meters without a next key [keep their current one](merge-cancellation-lacks-keys.md).
  On real processes, all 52 totals were complete.
- **Cost.** It needs the exceptions `closure` and `move`.
- **Test.** `TestResetCancelsAnAppliedSplit` in `internal/authority`, which failed without the fix. It replaces the test of the refusal.
