# An independent review of the roster chain

A model that wrote none of the [chain](roster-chain.md) attacked it as an operator who writes every proposal, and then ran it on real
processes. Ten defects were found, and all are fixed.

## Findings

| | Defect | Measured | Test of the fix |
| --- | --- | --- | --- |
| 1 | **No rule checked a backfill's members, so the claimed roster selected them.** The true roster was still valid, and the review said "Nothing needs a decision". | Backfills of 50 of 197 meters, of 26 meters, and of 50 of which 34 retired in the same proposal | `TestClaimOfAnOldRoster…` |
| 2 | **An exception for a few holders also admitted every retired meter to a backfill.** | 45 of 64 holders were retired; 43 decrypt recorded reports | `TestExceptionForHoldersAdmitsNoRetiredMeterToABackfill` |
| 3 | **A superseding renewal could start after the missed one.** If that file arrived after all, the center had an epoch that the archive lacked, and later amendments skipped it. No attack is needed. | A moved meter was in no neighborhood; the skipped epochs lasted 10 and 20 days | `TestMoveFollowsARenewalThatIsAppliedAfterItWasSuperseded` |
| 4 | **After a merge, the source's holders could retire from the destination.** `20d2da5b` allows that too. | 41 of 60 holders, which is the threshold, without an exception | `TestHoldersThatMoveCountInTheirDestination` |
| 5 | The feed never had `closing: true`, so a final row differed between two endpoints. | Every closure in the runs before the fix | `TestFeedAndTotalsMarkTheLastRowBeforeEachClosure` |
| 6 | A restore from a backup file could not take signed files any more. | 9 published totals stayed pending, and 18 were lost | `center restore --rosters` is back |
| 7 | `--omit` of a denied change also dropped that neighborhood's renewal, in every later proposal. | | `TestOmittingAChangeKeepsItsRenewal` |
| 8 | A backfill took its limits from the claimed roster. | | `TestClaimOfAnOldRosterLoosensNoLimit` |
| 9 | A reset could give a neighborhood's ID a second number. | | `TestNoIDGetsASecondNumber` |
| 10 | The queue dropped an undo if two earlier files were applied in turn. | | `TestUndoOutlastsAFileThatWasSignedBeforeIt` |

The random tests could not find 1 to 3. The privacy oracle skips the membership of a backfill, and its sequences end within a year.
The sequences of files waited 1, 2 or 46 days, and defect 3 needs a proposal within 10 days before the missed renewal. With waits of 9, 14 and 25 days added,
600 longer sequences on the unfixed code still passed. Reading which fields depend on the claim found all three.

## The six rules of the design

| Rule | Verdict |
| --- | --- |
| A change must name the last signed roster, and signing again gives the same file | Holds. |
| A notice is at most 48 hours, and no change precedes the previous one | Holds, also for times of 0 and near 2^32. |
| `supersede` starts an epoch that the center accepts with or without the missed files | Holds since defect 3. |
| It starts from the last signed members | Held for the epoch, and holds for its backfill since defect 2. |
| No privacy rule reads the claim | Broken by 1, 2 and 8. The claim now selects at most a tenth of a backfill without the exception `backfill`. It also lets an epoch list keys of up to 30 days, which keep their expiry. |
| The archive, rosters and scheduled changes of `20d2da5b` stay valid | Holds on real processes, before and after the finalization. |

Two readings of the design needed a verdict:

- **Only `renew`, `sync` and `supersede` add due renewals.** That is right: a renewal in every proposal would turn an urgent retirement into a review of the fleet.
  Its cost was defect 7, because a renewal now carries the queue.
- **A backfill has the claimed roster's members, without the retired ones.** That was wrong as built. No rule read the claim, but the claim chose a roster that no rule read.

## Are the rules tested as strictly?

Twenty conditions of the authority were removed one at a time, and its directed tests run. Sixteen mutations survived, among them all three checks of the claimed roster.
Five of the survivors were also tried on `20d2da5b`, whose tests catch two: a return after a gap, and a move that comes forward on one side.

`chain_attacks_test.go` has the failed attacks, and catches nine of the sixteen, including the first of those two. Seven remain:

| Survivors | Why |
| --- | --- |
| Three conditions of a move that comes forward | By reading, `linkMoves` refuses such a proposal first, or the overlap's end covers it. |
| The origin of a key that a missed move has listed; the version of the last change before a superseding renewal | By reading, a second condition gives the same result. |
| The draw of a closure's backfill; the format of a roster whose keys are copied | Untested. The second was untested in `20d2da5b` too. |

## Real processes

Each run had 3 center nodes, 3 fog nodes, about 60 meter processes and intervals of 3 s. Nodes were killed, paused and partitioned while clients read totals, roll-ups and the feed.
A random operator swapped, moved, split, merged, closed, rotated, renewed and reset, partly through `roster sync`. Its files were applied, applied twice, held back or lost.
For expiries, a build of the operator's commands read `--valid-days` as seconds, so rosters lasted 4 intervals.

| Runs on the fixed code | Totals | Lost, wrong or changed | Meters in two neighborhoods or none |
| --- | --- | --- | --- |
| Random operator | 179 | 0 | 0 |
| The same with expiries, 3 runs | 797 | 0 | 0 |
| An upgrade with a scheduled move, an unapplied file and a missed split, with and without the finalization | 629 | 0 | 0 |
| A restore from a backup file with three later files, and no other fault | 144 | 0 | 0 |

Three of these seven runs were on the code with all ten fixes, and four lacked the fixes of 4 and 7 to 10.

## What remains

- A backfilled total is past its cutoff, so it is sealed soon after it has enough reports. Once, a moving meter needed 1 s longer than its peers, and was left out of one exact total.
- Holders count in a destination only in groups that reach the limit. The exception `closure` or `holders` for a move into many neighborhoods still exposes the source's committee.
  So does a merge that `20d2da5b` signed, until that committee's erasure.
- Without a copy of the archive, the planner does not check `roster supersede`. One waiting change that the authority refuses then fails the proposal, until it is omitted or withdrawn.

## Files by neighborhood, and an apply in parts

Another model, which wrote none of it, read the record files, the review in batches and `roster apply` against the chain's rules. It then ran the commands with 3 center nodes, 3 fog nodes,
4 neighborhoods of 7 meters and intervals of 6 s. Its build of `roster apply` sent each record as a change of its own and paused after it, so that a kill fell between two parts.

| | Defect | Fix and test |
| --- | --- | --- |
| 1 | **`authority sign --output DIRECTORY/archive` replaced the archive with the signed rosters, and reported success.** Nothing checked what `--output` replaces. | The flag refuses an archive or a PEM file, in `sign`, `request-certificate` and the planner. `TestOutputReplacesNeitherAnArchiveNorAKey` |
| 2 | When the rest of a file was too late, the error advised `roster supersede`, and also said that the same command applies the rest. | It names one remedy. `TestSignedFileIsCheckedWholeAndAppliedInParts` |
| 3 | After a first file that was half applied and then too late, `roster supersede --all` proposed 1 of 4 neighborhoods, because `fogsum init` keeps no queue. | `roster sync` and then `supersede` restored the other 3. The manual now says so, and the error does not. |
| 4 | A killed `sign` left its temporary archive, which has uncommitted signatures, in 8 of 150 kills. | Found twice, independently. `TestOpenRemovesTheFileOfAKilledCommit` |

For 1, a rule that an output may only replace a file of its own kind was rejected: one damaged proposal would then stop the daily renewal.

| Trial | Result |
| --- | --- |
| An archive and a signed file of `20d2da5b`, then a registration and three signings | The file applies, and the archive converts. The release then refuses that archive by its first line. |
| A signed file that is empty, cut in half, one byte short, doubled, or has an added newline, CRLF, two records exchanged, one overwritten or one removed; a proposal, an archive or a directory in its place | All 12 fail with the path and the cause, and the center gets nothing. |
| `sign` killed 10 to 80 ms after its start, 150 times, on an archive of the release | 54 left the old archive, 8 the new one without an output, and 88 both. Signing again always succeeded, the log had one signature, and an earlier output was identical. |
| `apply` killed after one part, and repeated in time: a move between the first and the last neighborhood, a first file, a reset | Both sides of the move were in one part, and the rest was applied. |
| `apply` killed, and repeated too late for its last part | `supersede` covered that neighborhood alone. The late file then added nothing. |
| The totals during the moves, the superseding and the reset | All 180 were published with every meter, and equal the sums of the meters' files. No meter is in two totals of one interval. |

What remains:

- The authority links the sides of a move by the meter's key. By reading, an ID that changes both its neighborhood and its key is a retirement and an addition, which can be in two parts.
  Those are two devices, so none reports twice.
- A repeated reset counts its rosters as applied again, although the center stores nothing.
- No trial had a file large enough for parts of the real size, or killed a center node during an apply.
