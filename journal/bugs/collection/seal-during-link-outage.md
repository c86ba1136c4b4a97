# A total was sealed during an outage of the meter link, without live meters

**Found by** the model that tested receipts. After an outage that began between floor and seal, a total lacked 1 or 2 of 500 live meters. The simulation showed it in 2 of 6 seeds.

**Cause.** The last moment that meets the deadline needed no evidence that the link works. No share could be fetched, so the total was late anyway.

**Fix.** No total with missing meters is sealed while the link is down. The same 6 seeds then had every meter.

**Cost.** After a short outage, the freeze adds one round trip to the center. During a long one, the reports stay on the fog's disks alone.

**Test.** `TestTotalIsNotSealedWhileTheLinkIsDown` in `internal/fog/node`, and two cases in `internal/fog/collection/testdata/seal.txt`. They replace one that required the seal.
