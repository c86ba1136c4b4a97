# The line for a supply outage stated nothing if it was late

**Found by** the model that tested meters. Three totals read `dropout` in place of `supply_outage`.

**Cause.** Only `Record` noted the outage, and a late line or one with a short duration was refused before that.

**Fix.** Each line of a closed interval with an `outage_s` states it before any other check. A statement uses up no interval, so it needs no stamp.

**Cost.** None.

**Test.** `TestLateLineStatesItsOutage`.
