# The drain of a backlog took quadratic time

**Found by** the model that tested receipts. With 500 neighborhoods and 2 s intervals, publication did not resume after a pause of 40 s.

**Cause.** Each report for a suspended total made the leader list and sort every unsettled total of the mesh again.

**Fix.** The one resumed total is inserted into the list. An outcome still causes one new listing, at the next step.

**Cost.** None.

**Test.** `TestResumingATotalTakesNoWorkForTheOthers` in `internal/fog/node`.
