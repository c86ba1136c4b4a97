# A closure over 7 days after an expiry lost totals without a refusal

- **Found by** the model that wrote the [backfill before a closure](expired-roster-without-backfill.md).
- **How it showed:** the authority signed such a closure with a note and "Nothing needs a decision". The totals before the closure stayed `no_roster`, although the exception `closure` would have kept them. The planner said nothing.
- **Cause:** every holder of the backfill would be a meter that leaves with its keys, so the authority omitted the backfill by default.
- **Fix:** that omission violates the new rule `gap`. The planner warns and the authority refuses, and both name the lost period and the exception that keeps it. The totals are lost only by the logged exception `gap`.
  A removal of nearly all meters is treated alike.
- **Cost:** a closure of live meters always needs an exception. One of meters that have uploaded too few keys still needs none after 7 days: no backfill exists for it.
- **Test:** `TestLateClosureLosesNoTotalWithoutADecision` in `internal/authority` requires the refusal. The loss itself remains, so `TestClosureWithoutAnExceptionBackfillsTheExpiredRoster` is still expected to fail.

## Why no default keeps both the totals and privacy

Let the meters be collected from interval C on, and let a total of an interval t with C - 7 days <= t < C be published.

1. A roster covers t, so it expires after t. The operator can withhold every later roster, and its holders then keep their keys until 7 days after t, which is after C.
2. Holders are members, and a closure retires every member. So the operator gets a threshold of keys, which with its recorded traffic decrypts each report under that roster.

The last 7 days therefore have either no totals or the exposure that the exception `closure` stands for. Only the authority can know whether the meters are erased or destroyed first.

| Option | Why not |
| --- | --- |
| Cover the gap by default | That was [a privacy bug](extension-bypasses-closure-rule.md). |
| Backfill, and postpone the closure by 7 days | The meters then take 7 more days of readings without a total. The operator can choose that: a rotation with a short `--valid-days`, and a later closure with `gap`. |
| Backfill only up to 7 days before the closure | Meters keep 7 days of readings, so that is empty for a closure with a short notice. |
| Holders from another neighborhood, or an erasure on receipt of the closure | The first is a new protocol, and the operator can withhold the closure. |

This is now a stated limit. `TestLateClosureLosesNoTotalWithoutADecision` tests its default.
