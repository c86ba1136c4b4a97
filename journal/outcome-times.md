# Checking when an outcome became final

## Problem

With wrong server clocks, release `cd17f01` withheld or expired thousands of future totals, and both checkers reported no violation.
The observer discarded the feed's rows outside the scenario. A total inside it that was withheld in advance looked justified,
because the run then ended before any meter had taken its reading.

## Decision

Both checkers compare every outcome in the feed with real time. It must not be final before its close, sealed with missing meters
before the cutoff, withheld for missing meters before the midpoint between cutoff and deadline, or expired within 672 intervals.

- The only tolerance is the meters' clock skew. The audit had allowed a quarter of the cutoff for a fast fog clock, which is the fault
  that the check must find.
- The bound for withholding is the midpoint, because the fog's last moment is tuning. `meters-return-late.yaml` tests returns until 90 s.
- Outcomes outside the scenario go to `other_totals.jsonl`. In `totals.jsonl` they would break readers that index `interval_close_ms`.

## Result

On the release's fog and expiry rule, one run each:

| Fault | Before | Simulator's checker | Audit |
| --- | --- | --- | --- |
| One fog node and the center's leader a day ahead | 0 violations | 288 | 288 premature |
| All center nodes 30 days ahead | 0 | 96,330 | 96,325 premature, 5 wrongly expired |

Protocol version 2 has none in either.
