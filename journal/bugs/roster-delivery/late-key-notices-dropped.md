# The link's queue dropped most notices of late keys

**Found by** the model that fixed the fog. One more fsync changed the random draws of `TestDarkMetersRejoinWithoutDelayingATotal`, whose total then took 70.5 s for a limit of 67.5.
Other seeds showed that this was no regression: 3 of 20 exceeded the limit before that change, and 2 of 20 after.

**Cause.** The 64 notices for each key left in one burst, and a queue of 1 s dropped 1,457 of 2,618. A third of the holders stopped getting any, and fetched up to 40 keys during the recovery.

**Fix.** Three changes, for 500 meters on 60 kbit/s of which 40 return. Each row includes those above it.

| Change | Seeds | Mean time | Over 67.5 s | Mean meters |
| --- | --- | --- | --- | --- |
| None | 20 | 59.6 s | 2 | 497.2 |
| Notices are paced like acks | 20 | 57.1 s | 2 | 495.0 |
| No share request is repeated within a timeout of a sync reply to its holder | 20 | 56.8 s | 0 | 494.9 |
| Keys within 30 s share a notice | 40 | 56.4 s | 2 | 497.2 |

Pacing alone made things worse for the returning meters: the delivered notices caused syncs that delayed their own. With all three, 43 of 1,031 notices are dropped.

**What remains.** A key that arrives during the collection still costs each holder a sync in the recovery. The slowest of the 40 seeds took 75.1 s, of a deadline of 120.
That sync [is now one exchange](late-key-waits-for-manifest.md), and the slowest of 24 seeds took 64.5 s.

**Cost.** A notice is up to 30 s later.

**Test.** That test, with its seed and limits unchanged, now also requires that at most a quarter of the notices is dropped.
