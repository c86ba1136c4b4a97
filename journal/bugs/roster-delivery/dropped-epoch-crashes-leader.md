# An epoch that was dropped at a close could crash the leader

**Found by** the model that tested the fog, by reading the code. A test that deletes the addresses just before a close then panicked.

**Cause.** A close assigns each meter to the collector of its stored address. If a config had just dropped the epoch, there was none, and a request in flight timed out on a nil collector.

**Fix.** Such a meter keeps its collector.

**Cost.** None.

**Test.** `TestRequestInFlightSurvivesTheDeletionOfItsAddressAtAClose` in `internal/fog/node`.
