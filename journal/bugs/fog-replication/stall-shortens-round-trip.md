# A short stall of the leader made a whole mesh late

- **Found by** CI on a loaded machine. In `TestLinks/channel-storm`, four totals took 29 to 32 s for a deadline of 24, and lacked live meters. Ten repeats on five commits passed.
- **Cause.** The event loop read the clock, and later the socket. An answer that arrived during a stall between the two got the earlier time, so its round trip was too short.
  The window's target is three times the shortest round trip, so every true one then counted as a queue.
- **Evidence.** The failed run recorded no round trips. A build that sleeps 200 ms at that point every 3 s showed the same symptom in 1 of 4 runs, and with the fix in 0 of 4.
- **Fix.** The clock is read again before a datagram if its value is over 5 ms old.
- **Cost.** One read of the monotonic clock for each datagram.
- **Test.** `TestDatagramThatArrivesDuringAStallGetsNoEarlierTime` in `internal/fog`, which fails without the fix.
