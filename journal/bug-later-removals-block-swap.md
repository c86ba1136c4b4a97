# Removals after an erasure make an earlier one need an exception (open)

- **Found by** the model that tested the fixes of the authority. The fourth release has it.
- **How it shows:** 7 holders are scheduled to retire on day 53. The retirement of one more today is refused under `holders`.
- **Cause:** the rule counts the final members, and not those at the committee's erasure. It errs towards privacy.
- **Not attempted.** A fix must count again whenever a removal moves forward or a committee's time is extended.
- **Test:** `TestRemovalsAfterAnErasureBlockNoEarlierOne` in `internal/authority` is expected to fail.
