# Repeated share requests delayed the holders that were fetching late keys

**Found by** the model that fixed the fog. `TestDarkMetersRejoinWithoutDelayingATotal` took 68.6 s for a limit of 67.5, with about 170 requests to 64 holders.

**Cause.** A holder that lacks a key answers after its sync. The recovery asked it again at each timeout, and those requests took the link from the sync's replies.

**Fix.** The first two retries are skipped for a holder that has been heard while sync replies wait. That run then took 67.2 s.
The rest is that holders fetch announced keys only in idle time. Of 12 seeds, 1 still exceeds the limit, against 3.

**Cost.** Meanwhile a lost response is requested up to two timeouts later.

**Test.** `TestDarkMetersRejoinWithoutDelayingATotal` in `internal/verify/simtest`.
