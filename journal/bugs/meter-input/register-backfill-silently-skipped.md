# Samples that filled a large gap were skipped without an event

**Found by** the model that tested the meter. The last three readings of a gap of over 15 kWh were never recorded.

**Cause.** The limit of one interval was applied to the whole gap, which then counted as a fault.

**Fix.** The limits grow with the gap.

**Cost.** None measured.

**Test.** `TestBackfillOfALargeGapIsRecorded` in `internal/operator/meterinput`.
