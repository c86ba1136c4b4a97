# A late total was sealed while its meters were still returning

**Found by** the model that restored loosened tests. 200 meters that returned over 800 s gave a total without the last few.

**Cause.** A late total waits until no report has arrived for 12 s, but that wait ended one cutoff after the floor was met. Behind a NAT it ended with the next burst.

**Fix.** The wait has no such end. It needs none, because only a new report prolongs it, and at most 10% of the meters are missing.

**What failed.** Removing the limit alone. Each report then began another last round, with its requests and echoes, in each total of a backlog. On an overloaded link with 600 totals,
the oldest had 96 of 100 reports after four hours. So rounds still stop after one cutoff. Silent meters are asked every 8 s anyway.

**Cost.** A late total is sealed up to 12 s after each further report: 10 minutes if the last 50 of 500 meters return 12 s apart.
A meter that returns after a longer gap is left out as before.

**Test.** `TestLateTotalWaitsWhileMetersKeepReturning` in `internal/fog/node`, and the cases "and not while they continue" and "also beyond the next burst" in
`internal/fog/collection/testdata/seal.txt`. All fail without the fix. The first of those cases used to expect the bug: 94 meters, and now 100.
