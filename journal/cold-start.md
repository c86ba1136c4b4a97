# A cold start without one center node

## Problem

After a power cut, the [restart gate](restart-gate.md) needed every voter. With one of six machines dead, 48 of 60
totals stayed pending until the end of the run.

## Options

A gate must hear a node that is in every quorum and was not rolled back. With `r = (n-1)/2` rollbacks that takes
`n - quorum + r + 1` replies: all for odd `n`, and all but one for even `n`.

| Option | Verdict |
| --- | --- |
| Omit a voter of an odd cluster too | Loses an entry with three nodes and one rollback (`OmitOfOddCount`, 46,248 states). |
| Omit one of an even cluster, always | Loses an entry around a membership change, in the two ways below. |
| **Omit one of an even cluster, under a confirmed membership** | Chosen. It costs one machine. |

## Membership changes

| Hole | Counterexample | Rule |
| --- | --- | --- |
| `NoConfirmation` | A, B and C commit among five. F joins, A is absent, and B and C are rolled back. | An entry must have committed under the new voters. |
| `NoPendingCheck` | Three of four commit the addition of E, and only A and B learn that. They commit with E. A and E are absent, B is rolled back, and B, C and D agree on the old four. | No reply may hold an unapplied change beyond the membership. |

My first idea for the proof was a commit index beyond the change. That is wrong for this library: a change takes effect
when it is applied, so the entries right behind it commit under the old voters. The leader instead proposes a change that
keeps the voters. It appends one only after it has applied the previous one, and a node of the previous release applies
it as an update of an address.

"All replies report the same membership" is no rule here, because replies pass on the newest membership that they have
heard. The second hole passes it.

A commit index was written only with the next entry. On an idle cluster the confirmation would have been pending after a
power cut, so applying a change now forces a write.

Empty disks can be counted, so with more than `r` of them the gate waits for every voter. Old disks cannot. The budget
is that of the smallest cluster since the disk was copied: a cluster that grew from four to six tolerates one disk from
its time as four.

## Evidence

| Check | Result |
| --- | --- |
| The run above, with real processes | 60 of 60 on time; a leader 0.44 s after the restart |
| Five real nodes grow to six, then one is absent and two are empty | First answer 0.48 s after the start |
| Real core, 4, 6 and 8 nodes, 50 seeds each: a bare majority commits, its leader is absent, `r` are rolled back | Nothing lost; first commit within 1.4 s of simulated time |
| Real core, 300 random schedules for each of 1 to 6 nodes, 3 with 3 spares and 5 with 2 spares | No violation in 1.07 million commands |

The model, with 3 terms (`go test ./models/gate -long`), has no violation:

| Voters | Restarts | Campaigns | States |
| --- | --- | --- | --- |
| 4 | 1 | 2 | 423,278 |
| 4 | 2 | 2 | 71,087,700 |
| 6 | 1 | 2 | 14,403,401 |
| 3, growing to 4 | 1 | 2 | 14,567,698 |
| 4, shrinking to 3 | 1 | 2 | 10,575,248 |

One leader appends one entry, so both holes above need 3 campaigns. That search, for growth from 3 to 4, did not finish:
I stopped it after 55 minutes and 11 GB, with no violation so far.
Losing an entry after a confirmation needs 4 terms, which was not searched. Those cases, and two rollbacks among six, rest on the argument above, on scripted traces in the model, and
on scripted and random runs of the real core. Each removed rule fails a scripted run of the real core.

## A restart while a site is lost

Four of six nodes run, and one restarts. The gate asked for four open peers, so the center stopped until a fifth ran. Three are enough, because they meet every quorum of four, and are a majority with the
restarted node. The first design had that count and lost it to membership changes, which the two rules above now exclude. So under the same rules, and after the same second, a voter of an even cluster needs only half.
An empty node still needs a majority: it may belong to a restore, and would complete a quorum of the superseded cluster.

With that round in the model (`PollHalf`), 3 terms, 1 restart and 2 campaigns have no violation: 542,229 states for 4 voters, 18,642,224 for 6, and 16,603,087 and 11,605,979 for growth to 4 and shrinking from 4.
The search with two restarts was not repeated. A scripted run of the real core fails with one peer fewer.

## No added input removes K15

**The proof.** Take `2r + 1` nodes, of which `r` may be down and `r` may return with an old disk. In one history, A and a set B of `r` others confirm a total while the remaining `r`, C, are cut off. Power fails, A stays absent,
and B returns with its disks of just before that total. In a second history, power fails just before that total, A stays absent, and no disk is old. B and C have the same disks and get the same messages in both, so they do the same.
If they start, the first history has lost a confirmed total, and may publish another. The first step cannot be refused, because `r` nodes may be down. `TestColdStartOfAnOddClusterWaitsForEveryVoter` runs the first history.

Only an operator can add what they lack, by starting A's configuration with an empty directory. That declares A's disk one of the `r`. So K15 is a stated limit, and `fogsum status` and the gate's warning name that remedy.

To start with `a` nodes absent and `r` rolled back, a confirmed entry must be on `a + r + 1` disks. Three nodes confirm with two. These options were only reasoned about:

| Input | Why not |
| --- | --- |
| Fog nodes remember the highest index and term that they have seen | They learn of an entry after it is confirmed, and never of an operator's change or of what a client has read. They lose power and disks too. |
| A witness that stores positions | It helps only if each confirmation waits for it or for the third node. That is a fourth voter, which already works. |
| Confirm with all three while all run, and with two only after recording that | The record is on A and B, and B's old disk lacks it too. Every commit would also wait for the slowest site. |
| A hardware counter that cannot be rolled back | It would tell an old disk from an intact one, but needs a TPM write for each commit, and a virtual machine's snapshot includes it. |
