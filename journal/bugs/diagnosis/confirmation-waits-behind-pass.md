# A total with wrong holders waited for the tests of all meters

**Found by** CI. `TestFaults/wrong-holders` failed once on 2 cores, and once under heavy load. With the whole cluster on one core, 4 of 9 runs of its scenario had a violation: totals took up to 27.6 s, for a deadline of 12.

**Cause.** It had been taken for a lack of CPU, but the late total's leader was nearly idle. More than three wrong holders are named by query 5, and the newest exchange was sent first.
A pass starts when the first request is sent, so it was always newer. Query 5 therefore waited for two requests to every meter, also those of other neighborhoods,
whose passes went on after their totals were published. Those range proofs slowed the answers until the window was 1.

**Fix.** Query 5 precedes every pass of the mesh that has the same priority. A pass sends no further request to a meter that has been released.

**Result.** On one core, none of 12 runs had a violation. The slowest total took 6.1 to 9.7 s, against 9.8 to 27.6 s.

**Cost.** None measured.

**Test.** `TestConfirmationPrecedesThePass` and `TestPublicationEndsThePass` in `internal/fog/diagnosis`. Without the fix, they count 132 requests for 16, and 111 for 20.

`TestDiagnosis` kills the leader at a random response, and assumed two from each meter. 8 of 60 runs with wrong holders now ended before theirs. It keeps its draw, and kills the leader at the
publication if that comes first.

In the same runs, one total on 100 kbit/s took 120.9 s. It was sealed at 99 s with exactly 44 correct holders, and one of them missed four requests in a row. That had [its own fix](../collection/last-holder-misses-deadline.md).
