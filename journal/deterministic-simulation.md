# Deterministic simulation

## The problem

Runs with real processes try a few dozen fault schedules in real time, and a failure does not repeat. The
[view model](view-model.md) tries every schedule, but of an abstraction without clocks, meters or rosters. Nothing
tested the production state machines together under many schedules.

## Choices

**Real cryptography.** We expected to need a cheap stand-in scheme. The first profile showed 118 ms per seed, of which all
meter code, key setup included, was 23%. Most of the rest was heartbeats and Raft ticks, about 39,000 events per seed. So
the schemes are real, neighborhoods are small, and most seeds use intervals of 10 or 30 s. One seed in 200 draws the default
timing.

**Checks that are stricter than the promises.** An ack counts when a fog node sends it, even if the radio loses it. An
acked report must also be among those counted for a dropout. Without that, a bug that loses more than 10% of the reports
would look like a correct withholding.

**Our own partial writes.** Pebble's `MemFS.CrashClone` can keep a random part of the unsynced data, but it draws in map
order, so a seed would not replay. The simulation keeps synced data only, and a wrapper persists a prefix of a failing
write.

**Weakenings as source overlays.** A switch in production code could be turned on. `go test -overlay` compiles a mutated
copy of one file instead. The cost is a text pattern that must follow the source, so the ordinary test run checks each one.

## Uniform faults were not enough

The first generator had 19 kinds of fault, a random subset of kinds per seed, and bursts of faults triggered by protocol
events. It found six bugs at once, and it looked strong. The mutations showed that it was not: it missed four of the six
weakenings of the view protocol in 2,000 seeds. The table gives the first seed that detected each one.

| Mutation | First generator | With view faults | With damaged disks restarted first |
| --- | --- | --- | --- |
| Ack at a majority | 609 | 80 | 1,829 |
| Confirm in an older view | missed | 885 | 153 |
| Freeze in an older view | missed | 406 | 432 |
| Omit frozen intervals from a view | 166 | 32 | 32 |
| Trust one restarted disk | missed | 782 | 48 |
| Trust a restarted majority | missed | 782 | 48 |
| Remove the center's restart gate | 37 | 66 | 142 |

Each figure is one sample of a geometric distribution, and any change to the code draws it again: the 782 became 3,196 a
few commits later. That prompted the last column.

The view faults each build a state that independent faults almost never reach:

- **Power loss** crashes a group, with a different disk outcome for each node.
- **False suspicion** makes a follower take over while the old leader still has a working view.
- **Delayed requests** holds a leader's freeze until just before its successor's.
- 30% of the seeds use only such faults, with 20 or 30 meters. With 10 meters, two leaders can hardly freeze different sets.

Six more mutations show that the checks of exactness, privacy, withholding, freshness, liveness and fsync can fail.

## Bugs found

No seed has produced a wrong total, a changed outcome, a privacy violation, or a lost ack within the fault assumption. All
the bugs were in what the model leaves out. Seeds refer to the commit on which they failed.

| Seeds | Effect | Cause | Fix |
| --- | --- | --- | --- |
| 12, 25, 43 | A group could admit no member again | A delayed duplicate registration made a follower's incarnation stale. Only writes reported that, and followers never write. | Reads report it too. |
| 40, 258 | A frozen interval stayed pending | After an epoch change, holders send nothing under the old epoch, so lost addresses were never replaced. | Look for the holder in every epoch. |
| 240, 300, 984 and others | An outage withheld totals | Time counted as service when reports could be stored but not acked. A meter sends no older report until the newer one is acked. | Service needs an active view, the center and working disks. |
| 459 | The same | With 2 of 5 replicas down, a meter at its longest backoff needs three attempts, which exceeded the window. | The window restarts after an outage, and covers each dead replica. |
| 2284 | The same | Each replica dropped a leaving meter's first sync request while it looked up the destination, and each retry went to the next replica. | Answer when the lookup returns. |
| 20 | The same | A leader whose clock was ahead served its window before the close. Its withholding won during a later outage. | Service counts only after the close by the center's clock too. |
| 1075 | The same | A follower took over without having seen that meters were still working through their backlog. | Followers track that from replication. |
| 15064 | The same | A leader whose clock was behind dropped reports as future ones. Its followers counted the time as service. | Unanswered relays are an outage. |
| 17250, 49740, 51356 | A frozen interval stayed pending | Holders that had left the neighborhood never told it their address again, after a reboot or the loss of the fog disks. | A former holder keeps polling. |
| 25756, 34229, 37154, 64948 | A fog replacement was undone | A delayed copy of an earlier, retried operator change committed after it. | Changes compare and swap a counter. |

Six of the ten concern one sentence of the design, "withhold only after a full window of observed service". The
replication rules had been model-checked, and that sentence had not.

## Found and not fixed

- **A roster that an outage delays for its whole notice period** (seed 374). Meters encrypt under the old epoch, may not
  encrypt again, and the interval is withheld. A fog node could refuse to confirm the epoch while it has no center, but then
  every center outage would leave readings on the meters instead of on replicated disks. A notice of a day makes it unlikely.
- **A meter that is out of contact across two epoch changes** (seeds 327, 3843, 5877) cannot learn that it has moved, and gets no
  answer for a report of the dropped epoch.
- **A meter whose known replicas have all been replaced or are down** (seed 5164) cannot learn its new route until one returns.

The checks allow for these three cases.

## Mistakes in the simulation itself

- It paired a view's activation with the wrong members when one log entry also began the next view.
- It kept the default timing's radio delay after switching a seed to short intervals, so that every probe timed out.
- The faulty fog node scaled Paillier ciphertexts in the textbook encoding, which is not the one in use. Random bytes are
  undecodable too, so most cases passed while testing nothing. Its control now applies alterations that cancel, and expects the
  exact total.

## The long run

Seeds 0 to 99,999 on commit `9ea7926` took 212 core-minutes, or 127 ms each, on a busy machine.

| | |
| --- | --- |
| Simulated time, events | 145 days, 3.9 billion |
| Faults injected | 1.14 million |
| Views activated, doubts raised | 934,321 and 51,356 |
| Operator changes applied | 30,362 |
| Acks received by meters | 10,113,274 |
| Totals published, all exact | 668,775 |
| Totals withheld, all justified | 188,127, of which 56,992 as `data_lost` |
| Violations of exactness, finality, durable acks, privacy or withholding | 0 |
| Violations of liveness or freshness | 9 |

Seven of the nine are the last two bugs above. Seeds 37588 and 57959 are the simulation's own mistake with the radio delay.

The allowance for a rollback together with damage to every disk of a view applied in 26,930 checks, several per report. The
generator causes that on purpose. It shows what the fault assumption excludes: restoring all replicas of a group from
snapshots can publish a total without an acked reading.

The full run was not repeated after the fixes. 5,000 new seeds passed on `e0008dc`, and 3,000 more on `c402c26`, which has
both fixes. Each of the two bugs has a scripted test that fails without its fix.

## The second long run

Seeds 200,000 to 299,999 on commit `a750e2e` published 666,596 totals, all exact, with no safety violation. Five seeds
failed, for three causes. No check was changed.

| Seeds | Effect | Cause | Fix |
| --- | --- | --- | --- |
| 251199, 294434 | A total below the floor stayed pending | A withholding was lost, and left the interval sealed. A meter that reported afterwards could get no answer before the outcome, and each of its retries restarted the window that the next proposal needed. | A repeated report does not restart the window of its own sealed interval. It still restarts those of older ones. |
| 214335 | An outage withheld a total | The window covered only the replicas that were down at its end, and not the jitter with which meters resume their backlog. One meter's attempts went to a replica that returned soon after, and then to one that stayed down. | Count every replica that was down during the window, and add the jitter. |
| 223278, 281599 | Readings were lost to `wrong_epoch` | An ack arrived while the meter's clock was 4 to 6 intervals ahead, and confirmed the roster that much too far. The epoch then changed during an outage. | `Tick` lowers the confirmation when the clock steps back, and persists it. |

All five seeds pass on `a750e2e` with these fixes and `1d21af7`. That commit's bound on replays did not fix the first two
seeds: it ends their wait only after 672 backoffs. The meter's fix adds a sync, so the last two schedules diverge at
about 62 s, before the failure. Each cause therefore also has a scripted test that fails without its fix
(`withholding_test.go`).

Our first script for the lost withholding cut all fog nodes off from the center, and passed without the fix: a follower took
over, and it had not sealed the interval. The script for the window fails without the fix for 1 seed of 400, and with it for none.

That left a clock step that happens while the meter is off: see [meter-clock-steps.md](meter-clock-steps.md).

The full run was not repeated. Seeds 300,000 to 301,999 passed with the fixes.

## Seeds 400,000 to 499,999

These ran three times. No run had a safety violation, and each late total came from a fog clock that was far behind.

| Commit | Late totals | Cause | Fix |
| --- | --- | --- | --- |
| `10d0ae4` | Seed 419317 | The leader dropped reports as future ones. | It accepts any interval within the ack horizon. |
| `10d0ae4` | Seed 435441 | The primary saw no open interval, and took the leadership back. | No failback while the clock is behind the horizon. |
| `eb8ebbd` | Seed 481257 | Such a follower took over. | It ranks last among the candidates. |
| `77d63d3` | None, in 667,987 published totals | | |

The last run reused the seeds that had prompted the fixes, so fresh ones may still find a rare late total.

## Seeds 600,000 to 699,999

Seed 647045 withheld a total while a meter was still retrying. It is the bug of seed 214335 again, in the other branch:
before the deadline, the window covered only the replicas that were down at its end. The timers had been separate fields,
so the first fix reached one of them. They are now one type, `serviceWindow`, which carries its own mask. That rewrite left
the message schedules of 149 of 150 seeds unchanged.

Counting every replica that was down during the window is too strict by itself: a rolling restart then makes a justified
`withheld` late (`TestRollingRestartDoesNotDelayWithholding`). So the window since the last return of a replica counts too.

## Seeds 700,000 to 799,999

Seed 764523 withheld an overdue total. Its leader's clock was 11.6 s behind, so it counted the meters' backlog pause as
time in which they could send. That time now counts only if it is outside the pause by the center's clock too. Using the
center's clock alone would move the same fault there. The cost is that an overdue, incomplete total waits longer while the two
clocks differ. Seeds 800,000 to 809,999 pass with the fix, and a full run was not repeated.
