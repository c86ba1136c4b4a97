# Two holders with the same error made a total undecodable

**Found by** the model that tested meters. With `paillier` and committees of 6, two holders with the same error lost the total in up to 12 of 25 neighborhoods.

**Cause.** Responses that agreed made a failure final. With one spare response they agree if one linear relation holds, and its coefficients are equal and opposite at the indexes 0 and 5, 1 and 4, or 2 and 3.

**Fix.** With one spare response, a failure is treated like one with inconsistent responses. The holders repeat theirs, and the total becomes `undecodable` only once a report has failed its test.
An error that all holders share passes any number of checks, so with `paillier` they always repeat their responses before a failure is final.

**Wrong guess.** The first version kept the conclusive attempt and waited for the tests. That attempt stops the requests to further holders, and behind a NAT the first search often has exactly one spare response of 21. The spoiled total then stayed pending for 11 to 21 minutes.

**Cost.** A spoiled total of 4 to 6 meters stays pending until its faulty meter has been tested. With `paillier`, an `undecodable` outcome takes two more rounds of the holders.

**Test.** `TestHoldersWithEqualErrorsCostNoTotal` in `internal/verify/simtest`.
