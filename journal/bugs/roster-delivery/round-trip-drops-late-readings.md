# After a round trip, a meter dropped a backlog that it got after its first sync

**Found by** the model that tested the changes of sync. A stopped meter was moved away and back, and its neighborhood rotated. Its source delivered the backlog three intervals after its start, and all 6 totals of the other neighborhood stayed withheld.

**Cause.** The meter followed forward routes only if an enrollment ended or a reading without an epoch already waited. The sync still counted as complete, so a later reading was dropped as not enrolled.

**Fix.** A sync always follows the forward routes of its manifest.

**Cost.** One more download in each sync of a meter that has such routes, and a sync with their neighborhoods. It was not measured.

**Test.** `TestBacklogOfAFormerNeighborhoodIsReportedAfterAnEarlierSync` in `meter` fails without the fix. `scenarios/finds/round-trip-drops-late-readings.py` loses no total in its variant 1. Its finder saw it lose 6 without the fix.
