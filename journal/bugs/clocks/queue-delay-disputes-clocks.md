# A queue made the meters' clocks look wrong, and their samples slowed a backlog

**Found by** counting the requests in the test of `full-link-delays-late-seal`. 300 of 1,666 were echoes that read clocks, where two rounds of 5 were due.

**Cause.** An echo whose time differs from the meters' median by over 3 s causes a new sample. That time was compared with the middle of the round trip, although a queue delays only one direction.
Each sample is five echoes that need no window, so it lengthened the queue that caused the next.

**Fix.** The tolerance grows by half of that echo's round trip. The samples themselves, and the limit that they put on the servers' time, are unchanged.

**Effect.** That backlog of 600 totals is sealed in 83 minutes instead of 114, and half of it in 54 instead of 94.

**Cost.** A slow echo no longer reveals a step of the meters' clocks below 3 s plus up to its round trip. The next fast echo or regular sample does.

**Test.** `TestQueueDelayCausesNoFurtherClockSamples` in `internal/fog/collection`. Without the fix it has 33 samples in an hour, for a limit of 2.
