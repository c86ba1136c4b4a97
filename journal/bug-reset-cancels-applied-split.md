# A reset that cancelled a scheduled split later stopped both neighborhoods

- **Found by** the model that tested the last fixes of rosters.
- **Symptom.** With the exception `overlap`, the authority signed `reset --all --cancel-scheduled`, and the center refused it. The next renewal enrolled six meters twice, and every later total was withheld.
- **Cause.** The source took its meters back, while the reset of the new neighborhood kept those of its first interval.
- **Fix.** The authority refuses that reset, so its archive stays consistent, and names the alternative.
- **Cost.** Such a split takes effect, and must be merged back.
- **Test.** `TestResetRefusesToCancelAnAppliedSplit` in `internal/authority`, which fails without the fix.
