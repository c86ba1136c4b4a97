# A neighborhood's roll-up that was selected by feeder was final in mid-day

**Found by** the model that tested clients, as a path that the fix of `final-rollup-changes` had missed. It read 7,586 Wh, and 13,524 Wh once the neighborhood had returned to that feeder.

**Cause.** The filter selected only some of the neighborhood's spans, but the row bore its name and the whole day.

**Fix.** Such a filter selects the neighborhood's whole period, so the row is the same under every filter. Keeping it open until the day ends would have left two sums under one label.

**Cost.** The roll-ups of a feeder's neighborhoods no longer add up to the feeder's on a day with a change.

**Test.** `TestNeighborhoodRollupCoversItsWholePeriod` in `internal/center/api`.
