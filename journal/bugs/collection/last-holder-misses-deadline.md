# Four losses of the last needed holder made a total miss its deadline

**Found by** the model that [measured diagnosis](../diagnosis/confirmation-waits-behind-pass.md). One of about 200 totals took 120.9 s. It was sealed at its last moment with exactly 44 correct holders, and one of them missed four requests.

**Cause.** The last seal leaves three timeouts, which assumes spare holders.

**Fix.** From that moment until the deadline, a retry is sent twice if at most two responses are lacking. The same time then allows for about twice as many losses. Enough losses in a row still defeat any deadline.

**Rejected.** An earlier last seal would leave more live meters out of every total on a full link.

**Cost.** Those copies. A holder repeats its stored answer, so they reveal nothing.

**Test.** `TestLossesOfTheLastNeededHolderMissNoDeadline` in `internal/verify/simtest`, which fails without the fix.
