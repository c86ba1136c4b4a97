# The drain of a backlog took quadratic time

**Found by** the model that tested receipts. With 500 neighborhoods and 2 s intervals, publication did not resume after a pause of 40 s.

**Cause.** Each report for a suspended total made the leader list and sort every unsettled total of the mesh again.

**Fix.** Partial: the one resumed total is inserted into the list. The listing fell from 67% of a leader's CPU time to 13%, but the run still fails: 1,824 and 10,838 of 25,000 totals were published
in two runs on 3 cores. In the second, one mesh recovered and two did not, with their leaders at 30% of a core. Each step still visits every active total. That the congestion window takes this delay for a full link is a guess.

**Cost.** None.

**Test.** `TestResumingATotalTakesNoWorkForTheOthers` in `internal/fog/node`. `taskset -c 0-2 fogsum sim run scenarios/scale/dense-backlog.yaml` shows the rest.
