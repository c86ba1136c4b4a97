# A late total was sealed without live meters that an overloaded link had no room to ask

**Found by** the model that tested receipts, by reading the code. In the simulation, key setup on 50 kbit/s then cost three late totals 17 of 500 meters each.

**Cause.** A late total was sealed one interval after its own last report, although its requests still waited behind other traffic.

**Fix.** It also waits while a request to a meter that is not silent is due or in flight, for up to 16 more intervals.

**Cost.** That delay, which breaks the promise of a seal within one interval. We prefer it to a final total without live meters.
It is the known issue `full-link-delays-late-seal`: `TestLateTotalOnAFullLinkIsSealedOneIntervalAfterItsLastReport` is expected to fail, and passes without the wait.

**Test.** The case of an overloaded link in `internal/fog/collection/testdata/seal.txt`.
