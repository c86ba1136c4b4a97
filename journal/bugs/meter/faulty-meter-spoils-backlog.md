# A meter that became faulty during an outage cost several totals of the backlog

**Found by** the model that tested meters. After a center outage of 20 intervals, 4 totals were `undecodable`.

**Cause.** The leader froze up to 32 backlog totals before it had decrypted one, and holders answer for one set.

**Fix.** A total is not frozen while another of its neighborhood awaits its decryption, unless a later one than that has an outcome (`internal/fog/settlement/firstdecryption.go`). So the newest goes alone, and the rest follow together.
A current total waits only until the last seal that meets its deadline. A late total also waits while another epoch searches for a faulty meter.

**Wrong guesses.** The new random seeds with a faulty meter lost a second total in 9 of 400 runs of the first version.

- It did not wait for a total whose holders were silent. Behind a NAT, or after a failover, they answer moments later. A late total now waits for such a one for an interval after its own seal.
- It let a backlog go once any later total had an outcome. A newer one may be about to fail, so the backlog now also pauses for that.

**What remains.** A fault that lasts for a part of the outage only is not in the newest total, and costs each of its totals that is frozen before the first failure. Ending that takes one recovery after another, which is up to 32 times slower for every backlog.
A current total is also frozen for its deadline while an earlier one has yet to decrypt (`current-total-joins-undecrypted-one`). On real processes that cost a second total in one of three runs,
on starved cores that stalled for 1.4 s of a deadline of 3.2 s. The run kept no log. A current total has since also waited for a backlog total whose holders are silent, if that was just frozen.

**Cost.** A backlog starts one recovery later, and freezes no total during the recovery of a current one.

**Test.** `TestMeterThatBecomesFaultyDuringAnOutageCostsOneTotal` and `TestFaultyMeterSeeds` in `internal/verify/simtest`.
