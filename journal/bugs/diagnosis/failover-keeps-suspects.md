# After a failover, a published total left every meter a suspect

**Found by** the model that fixed diagnosis, in a trace of `TestDiagnosis/holders-100kbps`. 475 healthy meters were tested for 100 s after their total was published, and the dark ones before the next seal.

**Cause.** A publication releases the meters that its failure has made suspects. A new leader restores that set from the record, but replaced it when the total failed again.
The new set was empty, because all were suspects already.

**Fix.** It keeps the restored set.

**Cost.** None.

**Test.** `TestPublicationUnderANewLeaderReleasesTheSuspects` in `internal/fog/diagnosis` fails without the fix.
