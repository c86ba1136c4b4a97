# Independent check of the release

A model that wrote none of the code listed the promises from the brief and the manual, and then checked them on real processes. Earlier checks had taken one feature at a time, so this one combined them.
**No run had a wrong or changed total, a total below the floor, an acked reading outside its total, or a lost operator's change.** Some totals were late, one scenario is slower than at `20d2da5b`, and one run lost four published totals in a way that the manual allows.

## Promises that are weaker than at `20d2da5b`

| Promise | Change in [promises.md](../docs/promises.md) | Judgement |
| --- | --- | --- |
| Exact or nothing | It assumes that a meter and the center share no clock error, and a timer that runs without power. | That was the known bug `mislabelled-reading`. Fewer cases remain, and they are now an assumption. "No known bug gives a wrong total" rests on that. |
| Exact or nothing | After a restore, a total can return with another `settled_at`, and from a backup file with another feeder. | The page did not say so, and now does. |
| Privacy floor | Subtotals assume that at most 10% of the meters collude, and that under a fifth of a label is idle. | Only for neighborhoods that turn them on |
| Freshness | A reachable replica must have been in the mesh for three intervals, and a total otherwise waits for up to four, or longer. | The brief has no such condition. The release never replaced a replica by itself, so the case is new. |
| Freshness | Subtotals need 48 holders, not 44. | The page said 44, and is corrected. |
| No lost total | A removed replica's mesh key stays valid for three intervals, in which it can make a relayed total `undecodable` ([threat model](../docs/threat-model.md)). | I read that change. It affects no mask or ack, and new keys of the center end it at once. |
| No lost total | A reset during a collection, and a closure after an expiry, lose totals. | Both were known bugs, and are now exceptions in favor of privacy. |
| No lost total | An export no longer restores a total, because `backup import` is removed. | Weaker. See the four lost totals below. |

The upgrade, the loss of a site, self-repair, the archive, segments, PostgreSQL and the audit log had tests, but were not on that page. They are now.
The two checkers have lost no check since `20d2da5b`. Their only new exemption is for meters without supply.

**No check covers:** a physical meter or mesh; the loss of unsynced writes under real processes; the privacy floor against a real attacker, of which a client's record shows nothing;
and the expiry after 7 days in real time. The second and the last run only in simulation.

## Method

The harness is that of the [first check](independent-history-check.md), extended. It shares no code with the product, and runs plain `fogsum` processes: 3 to 6 center nodes, 3 to 7 fog nodes, and 48 or 230 meters,
with intervals of 3 to 6 s. Clients query every center node and follow the feed. Every run also has:

- random kills with kept, old and empty disks, pauses, one-way and partial partitions, and dark and rebooted meters, about three times as often in odd seeds;
- an archive, a file export, and two exports into one PostgreSQL database, all of which are killed, as is the database;
- swaps, joins, retirements, label changes and rotations, a stream of token and name changes, reads of the audit log, and segments of four intervals.

| Profile | Adds |
| --- | --- |
| `subtotals` | Two tariff classes of 106 meters, with reactive energy, at and below a label's floor. Two restores at new addresses, with late totals, a lagging archive and lost fog disks. |
| `upgrade` | The real program of `20d2da5b`, upgraded and rolled back node by node. A fog node stays down across the finalization. Then self-repair, reactive energy, and a restore during a second repair. |
| `segments` | Totals that are published up to 36 intervals late, after their segment is sealed and the center is restored |
| `site` | The leader's site is lost for 70% of the run, among partial partitions. One fog node is lost for good, and up to two more for 17 intervals. |
| `repair` | A mesh loses all three replicas while the archive is down. The center is restored from that archive, so only substitutes have the totals. |

Besides the earlier checks, the checker compares subtotals, reactive energy and their signatures with the readings, each total's members with the confirmed rosters, each confirmed change with the final state and the audit log,
and PostgreSQL's rows and views with the API's. A run says if it never reached its subject. Of 45 alterations of one record, the checker reports all.

## Results

The runs used `0d7458c5`, `da7a6ae5` and `4aa12808`, on four cores of a busy host. The auditor ran `scenarios/audit` with `elgamal` and new seeds, except the two `failover-*` files, which need more cores.

| | Combined runs | Auditor |
| --- | --- | --- |
| Runs, and those with a late or short total | 49 and 3 | 63 and 5 |
| Published totals | 9,384 | 2,608 |
| Acks | 223,299 | 344,311 |
| Totals whose faults left the promise of freshness in force | 5,314 | |
| Totals that were published after their deadline, as after an outage | 1,690 | |
| Totals with reactive energy, with subtotals, and with withheld subtotals | 7,407, 340 and 59 | |
| Faults, restores, and recorded moves of replicas | 1,769, 45 and 61 | |
| Confirmed roster changes, and other changes | 327 and 5,445 | |
| API requests | 176,309 | |

| Failed run | Effect | Cause |
| --- | --- | --- |
| `subtotals` and `segments`, seed 48301 | Five totals were late or pending at the deadline, and one lacked a live meter. | My own bisection shared the cores. The meters' median response rose from 18 to about 100 ms, which is over 2 s at the default timing, and the fog's window closed. Both schedules passed at `4aa12808` with less load. |
| `segments`, seed 48300 | One total was pending until 1.5 deadlines. | Half of the meters returned just after its close with a backlog of 24 intervals, and the leader reached them only through a gateway. It waited for all of them. |
| `mesh-failover`, once | One total was 0.6 s late. | The first find below |
| `faulty-meters`, all three runs | One total took 16 to 21 s, for a deadline of 12 s. | The diagnosis of 400 meters takes about 12 s on these cores, and each of two new leaders began it again. `20d2da5b` was late too, and 12 seeds pass in virtual time. |
| `all-disks-lost`, once | Five totals recovered up to 3.8 s too late. | Each waited 2.5 to 4.3 s for the center, which usually takes under 0.1 s. The host was overloaded. |

One more run asked for reactive energy before the center knew the meters' capabilities, and the harness missed the planner's warning.

**After the relays' last fix,** at `73990558`, the whole check ran again with new seeds: 10 combined runs and 21 of the auditor, with 2,748 totals and 161,085 acks. All passed.
The checker reported all 43 alterations that applied to that record. One later fix, of [two retries behind a NAT](bugs/fog-replication/unmeasured-link-copies-no-retry.md), has not had this check.

## Finds

**A failover on a full channel whose rate drops is about 4 s slower, of a deadline of 24 s.** That is interval 3 of `scenarios/audit/mesh-failover.yaml`, whose own seed hides it.

| Program | Slowest total on real processes, four seeds | Meters left out, of 1,073 |
| --- | --- | --- |
| `20d2da5b` | 19.3, 19.5, 19.7 and 21.8 s | 3 to 9 |
| `0d7458c5` | 23.3, 23.5, 24.1 and 24.5 s | 0 |

In virtual time, 3 of 12 seeds are late, by up to 2.2 s. The time goes to `delayed_reports` and `retries`, so it is at least partly the price of the meters that the release left out.
One seed took 21.2 s at `cb06042a` and 24.4 s at `aa96ee9c`. I suspected that commit's detection of a standing queue, but turning it off left the worst seed at the same 26.2 s. The cause is not traced further.
`TestFailoverOnASlowedChannelKeepsItsMargin` is the expected failure.

**One run lost four published totals, as the manual allows.** Two of three replicas were down, the archive was down, and then every center disk and the third replica's disk were lost.
The totals stayed held, and none was published differently. Both exports may have such totals, but nothing imports an export any more.

**Behind a NAT, a late total can lack a meter that has just returned, while a replica is down.** The meter's one retry in the next third of an interval went to the dead replica, so the leader took it for silent.
Both runs of `subtotals` with seed 48301 showed it, for one meter of 12, and one also in the next total. It is open, and has no test yet.

| Smaller find | Result |
| --- | --- |
| A meter that returns after its epoch is dropped emits `dropped` for readings that may be in their totals. Until its next sync it retries one of them about once an interval, unanswered. | The event is now documented. No total is affected. |
| A restore from a lagging archive drops the audit records of the center's own moves. | Stated in the promises |
| In virtual time, `faulty-meters.yaml` reported a holder with two different answers in 4 of 12 seeds. | The simulation's fault: it checked copies that it had damaged itself. Fixed, and those seeds pass. |
| `neighborhood rename` holds the lock of the roster queue while it waits for the archive, so a concurrent roster command fails at once. | Not changed. The error names the lock. |
| After a restore, a holder of `20d2da5b` emits `refused` for the question of which set it has answered. | Harmless |

The checker itself was wrong at first about five documented behaviors: new fields of roll-ups, the hold of the open interval, the import's four intervals, roll-ups that await an import, and
capabilities that the center has yet to learn. Each exemption covers only that case.

## Not tested

Restores from a backup file or with `--until` together with subtotals, `paillier`, relays, wrong clocks and delays between sites in the combined runs, and the default timing. The disks of the combined runs were in memory.
