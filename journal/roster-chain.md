# A compare-and-swap chain replaces the roster queue

## Problem

Rosters had caused 99 of the 415 recorded bugs, and the [queue](roster-queue.md) 34 of those. The authority is offline, so it cannot
know which of its files the center has applied. It guessed from times, and rebased each proposal around the guess. Changes could also be
scheduled, preceded and cancelled, so a neighborhood's state had two orders, version and time. Each fix added a case: a missed split was
"discarded", a missed removal "carried", a reset "skipped an unapplied change". Three of the README's open rows came from facts that the guess needed and
an older archive lacked.

## Options

| Option | Verdict |
| --- | --- |
| Keep the rebase, and fix the rows | Each needs a fact that is not stored. |
| One log of operations, with fleet-wide periods and period keys | It addresses 61 bugs, but changes the enrollment record, the header, the share request and the meter's state, and needs new firmware everywhere. A review found four defects in it, and with one boundary for all epochs a bad epoch loses 4,800 totals per interval instead of 2. |
| **A chain: a proposal names the center's roster, and is refused unless that is the last signed one** | No meter, wire or roster format changes. |

## What was built

A proposal has operations, uploaded keys, and one digest for each neighborhood. `roster.Operation.Apply` computes the result for the planner and the authority,
and the center checks each removal of an amendment with it. The center still gets whole rosters, so that is all it can share.

- **An operation states a result,** so applying it twice changes nothing. The planner therefore never needs to know whether one was signed. It keeps it
  until the center's roster has it, and puts it in every proposal.
- **A superseding proposal carries the center's roster itself,** and the authority checks its own signature on it. I first tried to derive the members and the expiry from the
  registry, as the old signing steps did. The registry has no meter IDs, and no version at which a meter left. Passing the roster deleted the steps, and closed `previous-missed-file-lacks-backfill`.
- **Each history has one entry for each neighborhood that it has exchanged meters with.** That is enough to require both sides of a missed move. I considered requiring
  every neighborhood that differs, which needs no entries, but then one neighborhood without keys blocks the fleet.
- **No privacy rule reads the claim.** The rule `stale-key` did: a key counted as unused if the operator said that its roster was unapplied. Now every signed roster
  spends its keys, and a superseding epoch that lists them expires when the first would have. That is stricter, and costs validity: a file that is superseded after 30 days leaves 15.
- **A backfill is the one place where the claim selects members.** It never lists a retired meter, and needs the exception `backfill` if it differs from the new epoch by over a tenth.
- **Extensions are deleted.** A backfill epoch covers the same intervals. The cost is a key setup after a shortened `--valid-days`, which the renewal needs anyway.
- **A missed renewal keeps its turn, unless that has passed.** The old code restarted every neighborhood of the file at once, which undid the staggering.
- **Only `renew`, `sync` and `supersede` add the due renewals.** With a horizon of 40 days every neighborhood is due after a month, so an urgent retirement would
  have become a proposal for the whole fleet.

Where an earlier archive lacks a fact, the migration assumes the worst. A move's source is taken to have it in its last version. If the keys of the last epoch
are older than the oldest complete committee, every meter since their origin counts as a holder until their erasure. One case stays undetectable: a holder of a
deleted committee that never installed its epoch, and signed the same key again.

## Size

Lines of `internal/authority` and `internal/operator/enrollment`, without tests:

| | Before | After |
| --- | --- | --- |
| Authority | 4,283 | 2,992 |
| Planner, without the restore, `roster sync` and the feeder check | 1,301 | 1,286 |

The planner did not shrink: it lost the schedule and the replay of the queue, and gained the merging of operations. An operator has three rules instead of a table of 13 situations,
and `roster cancel` and `--cancel-scheduled` are gone. What it loses is a change that is scheduled weeks ahead, and signing two proposals for one neighborhood in one session.

## What the tests found

| Test | Finding |
| --- | --- |
| Random moves, splits, merges and resets against the ledger | A superseding renewal waited for its turn although a missed move had the same interval as the center's last change. I had compared times, where only versions are exact. |
| The same, 11 of 600 seeds | I had dropped a moved meter from a backfill after 90 days, so that an old roster could not be revived for ever. That left live meters out of totals. It now needs an exception. |
| Random files against a model of the meter's keys | I had estimated the origin of a joining meter's key from the epochs' starts. A later epoch with the same start made it too late. The registry now stores it. |
| The real planner and authority in the simulation, 4 of 300 seeds | A meter that moved out of a superseded neighborhood needed the exception `stale-key` in its destination. |
| Porting the attack `key_signed_before_any_roster` | Its last proposal had been an empty amendment, so it never used the keys that it had collected. It now rotates. |

A second reader, also a model, then attacked the merged code, and found ten faults:

| Finding | Fix |
| --- | --- |
| No rule checked a backfill's members, so the claim chose them. Naming an old roster gave a backfill with 50 of 197 meters, or with 68% of the keys in meters that left. | The rule `backfill`. I had relied on the committee's minimum size, which leaves a third of the members. |
| I had let a backfill list retired meters under the exception `holders`. One that was granted for 13 erased meters then seated 45 collected ones, and 43 decrypt. | A backfill never lists one. A missed closure of an expired neighborhood therefore loses its last totals, by the exception `gap`. |
| A superseding renewal could start after the missed one. If that turned up and was applied first, later amendments skipped it, and a moved meter was in no neighborhood. I had assumed that the center's order check would refuse them, but that epoch's version is lower. | It starts no later than the first missed epoch. The random sequences had never waited 10 to 30 days, and now do. |
| The feed lost the field `closing`. | It no longer depends on the span. |
| One waiting change that the authority refuses made every superseding proposal unsignable, without naming a remedy. | The errors name `--omit` and `roster withdraw`. |
| After a merge, the source's holders could be retired from the destination without limit, while they still had its shares. | The destination inherits each committee of which enough holders arrive to expose it. |
| `--omit` dropped a neighborhood's renewal with its change. A denied change waits in the queue, so the roster would have expired. | It keeps that renewal. |
| A backfill had the scheme and limits of the claimed roster, which may be looser than the last signed ones. | It has those of the new epoch, unless it continues the last signed roster. |
| A reset could give an ID a second number. | Refused. |
| The queue dropped an undo at the first of two unapplied files, and the second then retired the meter. | An undo waits for a roster that was signed after it. |

On rereading I also found that a superseding proposal, which has every due renewal, brought forward the scheduled changes of unrelated neighborhoods. That now needs their names.

In the simulation one file in six is lost, one in six arrives twice, and a quarter may be later than their notice. Rosters last 6 to 100 intervals, and half of the seeds
also crash or cut off servers. On 300 seeds every total was published, and the center ended with exactly the planned meters. It has no splits or merges, which the random sequences against the ledger cover (900 seeds).

## Sharing keys between neighborhoods

My first version never listed one key in two neighborhoods, and refused a missed merge of an expired neighborhood, because the firmware of `f674837`
refuses such a key. The fog nodes then stopped serving that firmware. With sharing allowed, "rotate first" and the wait of a day after a renewal both went, which closed
[merge-after-renewal](bugs/authority/merge-after-renewal.md) and [merge-backfill-old-firmware](bugs/authority/merge-backfill-old-firmware.md). The destination inherits each committee of which it lists enough keys to expose it.

## Speed

The chain was not meant to be faster, and signing is about 5% slower. `BenchmarkFleet` with 100,000 meters on 3 cores of a busy machine, three alternating runs, in seconds:

| Step | Before | After |
| --- | --- | --- |
| Sign the first rosters | 2.0, 2.5, 2.0 | 2.1, 2.1, 2.2 |
| The planner's check of a rotation of all | 5.2, 5.3, 5.2 | 5.4, 5.4, 5.7 |
| Sign that rotation | 5.4, 5.5, 5.5 | 6.0, 5.6, 5.8 |
| `roster sync` with 20 swaps, without the transfers | | 0.7, 0.6, 0.7 |
| Sign those swaps | | 0.4, 0.5, 0.5 |

## Not done

The archive and each file are still one message, so the limits at 6 and 8 million meters stand. `WriteFile` now refuses what `ReadFile` would, where it used to replace the archive
with an unreadable one. Each neighborhood's entry in a proposal, and its history, are self-contained except for moves, so both can be stored and streamed by neighborhood. The registry is still one list.
