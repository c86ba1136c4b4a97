# Leads that nobody has traced

The models that tested the fixes left these. The scripts of their finds are [now Go tests](reproduction-scripts.md).
[adapted.patch](adapted.patch) changes the history checker, and seven earlier scripts whose set-up a fix has made impossible. Those are not in this repository.

- Late totals lacked meters that had returned together with included ones, at a cutoff of 1 s on busy cores. At 4 s they did not.
- With wrong holders and a failover behind a NAT, `undecodable` took 5.6 to 6.6 s, against 4.1 to 4.4 s at `ba3979d`, for a deadline of 6 s.
- From the code: the center verifies returned outcome copies outside its worker pool. An import takes 95 µs per total of 500 meters in memory, and each fog node has one batch of 128 in flight, so the fleet has at most 15 core-seconds. [Unbounded decryptions](decryption-placement.md#bounding-the-workers) of that size caused no election. A restore of the whole fleet was not run.
- From the code: a new replica fetches no copy of a late total whose interval is over 672 intervals old, unless its neighborhood has a recent withheld outcome.
- In one run of `paused-center-replays-change:machine` on busy cores, the resumed center node stayed `unreachable` for 60 s. Its log was not kept, and five more full runs did not repeat that.
- In process, an import whose very first two samples are 4294967295 gives a reading of 0, as a vacant home's would.
- With `paillier` and intervals of 1 s on busy cores, unpublished totals kept growing for 40 s after a backlog of 620. The pauses between a meter's batches of encryptions may be too short.
- One campaign with relays omitted three readings, two of a meter that was briefly dark before its move. Another time, a restarted lone leader omitted two meters from an epoch's first total. Neither repeated.
- Seen once: `roster cancel` of an epoch that carries a missed retirement needs the exception `retired`. That may be right, because the authority cannot know that the meter stayed.
- The authority signs a move into a closed neighborhood if the planner passes it, which only that of an earlier release does. `roster apply` refuses the whole file. In process, the source's next rotation then also had to name the neighborhood into which the closed one was merged, and every meter stayed enrolled once.
- From the code: a reset that is planned for a time before a scheduled closure, and signed so late that it follows it, may still [carry a missed cancellation](bugs/authority/reset-across-closure.md) across it.
- From the code: repeating a move during a restore needs `--force` if the destination shares no replica that the backup counts as known. Three moves that shared one were repeated without it on real processes.
- From the code: keys that the fourth release marked as used after a missed reset still need `stale-key`.
- From the code: a power loss may make a restored center node count its next run as its first, in which it accepts a fog node of a later restore.
- From the code: signing an old reset again marks later rosters as resets, which would skip `checkClosures`.
- From the code: a quarantine that a fog node has retained for a restore may outlast its 96 intervals of probation.
- From the code: if most meter clocks are wrong and one is only partly corrected, that meter may send a mislabelled reading.
- In a unit test, a stale or replayed run in short register files with large loads gave wrong readings that `f79cc81e` refused.
- With five replicas behind a NAT and meters that reach only the replaced leader, totals take 7.2 s, against 3.4 s at `f79cc81e`, for a deadline of 9 s.
- One of 18 simulated seeds with a NAT, 2% loss and intervals of 2 s omitted a meter after an outage. It had only the first fix of [short-interval-seals-early](bugs/collection/short-interval-seals-early.md).
- Nobody has run a restore across `center rotate-keys`, or a late-signed change with `--cancel-scheduled` before a split.
- When the two halves of a neighborhood's holders swapped their silence, no stalled total was published within 20 intervals, also at `f79cc81e`.
- Three sequences of postponed and withdrawn feeder changes leave a feeder that was not meant, also at `f79cc81e`. Each is also a valid postponement.
- Seed 97008 of the history harness has `state_regression` for three withheld totals that were then published with every meter.
- Seed 9301370 of `TestSeeds` has a late total with relays on 50 kbit/s.
- In one run each of `links/channel-after-outage.yaml` on stalled cores, the backhaul carried 2.63 MB, against 1.22 MB at `ea56f9d`.
- With about 60% of the CPU time stolen by the host, `TestStepOfTheLeadersClockIsOutvotedAndReported`, `TestDashboardAndMetersExplainAnOutage`, `TestGridManual` and `TestLinks/relays` failed.
