# The center's restart gate

## Problem

Raft assumes that a disk never forgets. A center node may return with an old or empty one, and cannot tell. With the
plain library, one such node of three loses an acknowledged entry: it votes for the peer that never had it
(`TestRollbackOfBareMajorityMember`, 6 cases of 6 with 3 and 5 nodes). For us, a published total could then change.

## The first design, and its holes

At every start: poll `n - majority + 1` peers, gated or not; persist a term above all seen; refuse to vote for, or stand
with, a log behind the highest seen. It had survived 400 trials. With three nodes it polls every peer, which hides the
holes below. I found them by reasoning about replies that outlive their disk, and then confirmed each in the model. All
have five nodes, A to E, and B loses its disk.

| Hole | Counterexample | Fix |
| --- | --- | --- |
| `NoFence` | Leader A holds B's acknowledgment. B polls C, D and E, which lack the entry. A then reaches C and commits. B, D and E elect D. | The polled peers persist the higher term before they report their logs. |
| `VoteInFenceTerm` | B voted for A in term T, and C, D and E are at T-1. "Above all seen" is T, and B votes again. | No vote in that term. |
| `NoPreVoteTerm` | A pre-vote changes no term, so A can run any number of terms ahead of C, D and E. No poll bounds B's vote. | A node that grants a pre-vote for T persists T-1. Polls raise terms one at a time, for the same reason. |
| `CountGatedPeers` | A, B and C commit. A and B are rolled back. B polls A, D and E. | Count only peers whose gates are open, unless all voters reply. |
| `NoSessions` | In a round of all voters, A replies while empty, recovers the entry from C, and then C loses it and replies. | Two consecutive rounds with no restart between them. |

Two more came from reading, and are outside the model:

- `n - majority + 1` is too few across a membership change. After growing from three to four, two peers can both lack an
  entry of the old majority. The gate requires a majority of voters other than itself, which is the same for odd `n`.
- The library counts a delayed pre-vote grant for term T toward T+1. That is harmless to Raft but breaks the third fix,
  so the core drops it.

## Options

| Option | Verdict |
| --- | --- |
| A new node ID for each lost disk, as etcd requires | Needs an operator, and does nothing for a rollback that nobody noticed. |
| Incarnation vectors on every message, to discard a restarted node's old replies | The library cannot retract a vote or lower `Progress.Match`, so the leader would step down anyway. Not built. |
| Persist the floor, and report it to other gates | Deadlocks on paper: the floor may be an uncommitted entry whose only copy is then lost. The floor is instead polled again while there is no leader (`TestUnreachableFloorIsLowered`). |
| Count gated peers after a timeout | A partition longer than the timeout then loses data. Rejected. |
| **Fence by term** | Chosen. The new term also resets the leader's stale `Progress.Match`, on which the library would panic ("tocommit is out of range"). |

## Cost

- Every start causes one election. The deposed leader campaigns at once: commits resumed after 2 ticks (100 ms) in all
  200 simulated restarts. Proposals in flight fail with an unknown outcome, and are retried.
- After a majority has restarted together, **every** voter must run, or [all but one of an even number](cold-start.md). A machine that will not return is started elsewhere
  with an empty directory. Five nodes survive a restart while one is down, and three wait.
- If a majority of disks is lost or rolled back, the cluster resumes from the best surviving log, which may lack the last
  entries. A restore marks that gap in the ledger, and is the right procedure then.

## Evidence

`go test ./models/gate -v`, and `-long` for the rest. Any minority may be rolled back at a time. No violation:

| Nodes | Terms | Restarts | Campaigns | States | |
| --- | --- | --- | --- | --- | --- |
| 3 | 3 | 1 | 3 | 517,486 | |
| 3 | 3 | 2 | 2 | 1,181,665 | |
| 5 | 3 | 1 | 2 | 2,149,075 | |
| 3 | 3 | 3 | 2 | 5,106,205 | long |
| 3 | 4 | 2 | 3 | 26,102,726 | long |
| 5 | 3 | 1 | 3 | 77,373,004 | long |

Five nodes with two restarts (3 terms, 2 campaigns) did **not** finish: I stopped it after an hour and 10 GB, with no
violation so far. Only the scripted and random tests cover two rollbacks among five nodes.

The search finds a violation without the gate (368 states), and with `NoFloor` (18,321), `VoteInFenceTerm` (35,247),
`NoPreVoteTerm` (132,809) and `NoFence` (2,775,740). `CountGatedPeers` and `NoSessions` are scripted traces: the search
had not found the first after 8 minutes, and the second needs three restarts of five nodes.

The real core ran 2,000 seeds for each of 1 to 5 nodes, and 2,000 with membership changes among six
(`go test ./internal/center/consensus/memnode -run RandomFaults -seeds 2000`): 5.5 million commands and 88,000 snapshots,
with no lost entry, stale read or stall. Removing one rule at a time from the real code
(`TestScenariosDetectEachRemovedRule` repeats the last column):

| Rule removed | 25 random seeds | Scripted scenario |
| --- | --- | --- |
| Floor, or fence | fail | fails |
| Pre-vote term, open peers only, or repeated poll | **pass** | fails |

So random schedules alone are weak evidence for this protocol, as the 400 trials were.

## Wrong guesses

- The model's first violation was in my property. It required a leader of term 2 to hold an entry of term 1 that was
  only committed in term 3.
- The first checker compared commands by index, and called the plain library safe with an empty disk. The lost entry had
  been overwritten by a new leader's empty entry, which no state machine sees. It now compares each command's successor.
- An empty node took its cluster ID from the first reply. After a restore, one old node that was still running could
  answer first, and the empty node then ignored the restored cluster until its next start. A test on a loaded machine hit
  that race once. It now takes the ID only with a complete round, and starts again if replies name two clusters.
