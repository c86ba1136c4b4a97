# A client did not fail over in the middle of a page

**Found by** the model that tested the API. It gave up after 10 s while two nodes served.

**Cause.** The 5 s for retries began with the first attempt, and a stalled body is noticed after 10 s.

**Fix.** They begin with the first failure.

**Cost.** A query on a dead center can take that much longer to fail.

**Test.** `TestAttemptThatFailsLateIsRepeated` in `client`.
