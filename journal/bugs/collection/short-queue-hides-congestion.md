# A queue shorter than the round trip hid a full link from the window

**Found by** CI: `links/channel-after-outage.yaml` included 99.39% of its live meters on real processes, and left 5,067 of 8,000 readings without an ack. In virtual time it passed 24 of 24 seeds.

**Why virtual time passed.** `TestScenarios` runs one interval on an unlimited link first. A real run starts right after key setup, so no meter has had a final ack, and each retries eagerly during the outage.
`TestLinkScenariosFromKeySetup` now runs the files that way. It also passed 24 of 24 seeds, but its timeline showed the overload. Of five further real runs, four left about 4,900 readings without an ack, and the fifth included 99.12%.

**Cause.** The target round trip is three times the lowest. This link has 1.8 s of delay and drops what would wait over 1 s, so no answer ever took the 5.5 s that count as congestion.
Timeouts shrink the window only for meters that were just heard, and a backlog has none. The window grew to 1,400 where the link holds 180, and the rate from key setup, 616 per second, rose further while the link carried 58.
Four fifths of the acks were dropped, so the meters kept retrying. Lost requests made live meters unresponsive.

**Fix.** A standing queue shows in that no answer is fast any more, which jitter does not cause. After 16 consecutive answers, over at least a round trip and 2 s, that exceed the lowest by 0.5 s and by three times the jitter, the link counts as congested at the rate that it has just carried.
If the window is over twice what the link holds, it is cut to that, and from then on grows by at most a quarter per round trip.

| Seed 0, from key setup | Before | Now |
| --- | --- | --- |
| Window, and rate, after the outage | 1,380; 616/s | 180; 58/s |
| Datagrams dropped in 5 s, while acks are sent | 730 to 1,315 | 0 to 81 |
| Retries in 5 s, during the next interval's idle time | 60 to 130 | 2 to 14 |
| Live meters included, mean of 16 to 24 seeds | 99.983% | 99.999% |
| Slowest current total, median | 53 s | 61 s |

The current totals take longer because the link is now known to be full, so some meters' reports are deferred.

**What failed.**

- The jitter was first taken from the smoothed deviation. That shrinks during a run of similar samples, so an idle link with 1 s of jitter counted as congested within 100,000 samples. The mean difference of consecutive samples does not.
- A cut at every standing queue, with growth of an eighth, left a deep queue with 26% random loss at 20 to 70% of its goodput. Random loss shrinks the window nearly as fast.
- With the true rate the last seal time is earlier, and totals that met their floor just before it were sealed without 40 of 2,000 meters. [That](seal-at-the-end-of-an-outage.md) is a second bug, which the fifth real run had too: it published those totals at 115 s.
- With the true round time, meters defer a sync for a new generation over six rounds, and drew that delay again whenever it missed an idle period. In `links/channel-rotation.yaml`, whose idle periods last 37 s, a third of the meters then lacked their new epoch after five intervals, and 1 of 12 seeds had a late total.
  Each missed period now halves the spread, and 24 of 24 seeds pass.

**Tests.** `TestWindowFindsAQueueThatIsShorterThanTheRoundTrip` and `TestJitterIsNoStandingQueue` in `internal/fog/congestion`.
