# Migrating the ledger to meshes

## Problem

Format 2 replaces each neighborhood's replicas, views and doubts with a mesh and a fence. Converting stored records is
easy. The log is not: at an upgrade, nodes have applied different prefixes of it. One has applied a freeze and published
its total, while another still has that entry ahead of it. Whether the freeze counted depended on views, which format 2
does not have.

## Options

| Option | Why not |
| --- | --- |
| Convert the records when a node starts, and read old entries by the new rules | Two nodes end with different outcomes: one of them accepts a freeze that the other refused as stale or in doubt. |
| Refuse to start with unapplied old entries | The operator cannot see them, and after a crash there are nearly always some. |
| Discard the state of a lagging node, and fetch a snapshot | The new leader may be the one that lags. |
| Upgrade by backup and restore | It holds intervals and revokes every token. |
| **Replay old entries by the old rules, and convert at the first new entry** | It keeps 300 lines of the old rules. |

None of the first four was built. The conversion is a function of the state alone, so every node runs it at one log index
with one result. Until then, readers get a converted copy in memory, and no other code knows format 1.

I first expected to keep only the decisions of the old rules. That is not enough. Incarnations and assignment versions come
from one counter, a view change raised assignment versions, and a later entry is valid only at the right incarnation. The
replay therefore has to repeat every counter step.

## Evidence

The source of each release generated six random logs of 600 steps, with view changes, restarts, lost nodes, clock reports,
amendments and rejected changes, and its own records after five prefixes of each. From every prefix and from an empty
store, the current code reaches byte for byte the records that it gets from the release's final state.

## Which replicas a mesh gets

Neighborhoods with one primary form a mesh. Their backups may differ, after a drain or a later enrollment. The union of the
lists would make majorities large. One list alone always has the primary, which looked sufficient, but a primary that was
replaced an hour ago is unknown to a meter that has been dark since. So the mesh takes the longest list, and grows only for
a neighborhood that would keep neither one of its oldest replicas nor one that it has had for 672 intervals.

## What is not carried over

A doubt is dropped, and its intervals are collected again from the meters. A reading that format 1 acked, that survives on
no reachable replica, and whose meter is dark, is then missing from a published total. Holding those intervals for good would
keep the old promise and lose the totals, so the upgrade step asks for a `status` without `in_doubt` instead.

# Format 3: converting once

## Problem

The replay of format 1 was 330 lines, and had conditions in six other files. Format 3 changes expiry, routes and registration, so an
exact replay of format 2 would have kept the old expiry rule, the contention window and the multicast keys alive as well.

## Options

| Option | Why not |
| --- | --- |
| Replay format 2 as format 1 was | Every rule change keeps its predecessor, and a missed one makes nodes diverge silently. |
| Refuse every unapplied entry | Applying is not synced, so a killed node lacks its last entry. |
| Apply old entries by the new rules, and then copy one node's state to all | It needs a snapshot that Raft did not ask for, and thus new cases in the restart gate's proof. |
| Drop the applied log, apply only entries whose effect is unchanged, and refuse the rest | Built first. A crash right after an operator's change or a registration needs one more start of the old release. See the last section. |

The earlier table rejected a snapshot because the new leader may be the one that lags. That confused two kinds of lag. A node that lacks *entries* cannot
be elected, and gets a snapshot once its peers have dropped theirs. A node that has the entries but has not *applied* them lacks only its last few,
because each log write also syncs the earlier applies. On an idle center that is the last `Settle`. So format 1 keeps
only that write, for a neighborhood without a doubt, and format 2 the writes of a fog node's leader: about 60 lines, against 330.

I first guessed that format 1 logged a clock report every 2 s, and wrote the code to skip those. It logs one only when an interval is about to expire. All 30
killed nodes of the two format 1 releases refused to start, each over a `Settle`.

## Evidence

The source of each release generated random logs, and its records at several points. Each stretch between two points is either refused, or gives
byte for byte the records that the release's own result converts to. A refusal changes nothing on the disk.

Real clusters of five center nodes:

| Release | Stopped by | Result |
| --- | --- | --- |
| `511d4af`, 30 meters, one center node 20 s behind | SIGTERM, and SIGKILL; one run each | All 8 earlier outcomes unchanged, the lagging node got a snapshot, and all 30 and 28 later totals were exact with every meter. |
| `48555e2` and `cd17f01`, 6 meters | SIGTERM, and SIGKILL; three runs each | All 12 clusters started, with every earlier outcome. |

The upgrade test found a collision. An upgraded meter added 1 to its stored generation to force a sync, and the conversion adds 1 to the route version, which is part of
the generation. The two matched, so the meter never uploaded an epoch key. It now starts the sync directly.

# Every unapplied entry has to apply

## Problem

The refusal above broke the rule that a release's data opens in every later one. It was not a rare case either: applying is not synced, so a node
that is killed after a confirmed `token create` or `roster apply` has that change only as a log entry, and so may every other node.

## Options

| Option | Why not |
| --- | --- |
| Drop what the new release cannot apply | It loses a confirmed change. |
| Translate each entry to format 3, and reset all counters at the conversion | A write counts only at the caller's current incarnation, which is a value of the shared counter. After two unapplied registrations of one node, nothing in the log says which of them issued it. Nodes would then differ silently on whether a freeze counted. |
| Translate, and copy one node's state to all | The copy makes nodes agree with each other, but not with what the old release had already served. |
| **Drop the applied log, give each remaining entry exactly its old effect, then convert** | It keeps 330 lines for format 1 and 190 for format 2. |

The two translations were not built. So the records are converted once, but the code for old commands cannot be deleted while their releases are supported.
It is in `upgrade*.go`, runs only before the conversion, and has five conditions in the current rules. Format 2 needed less than I had feared: the old expiry,
and two causes of a new route version (a replica's signing key; a mesh's contention window or multicast group), which matter only because they step the counter.

The conversion now goes one format at a time. Going from 1 to 3 in one step gave another route version than going through `511d4af`.

## Evidence

Each release's source generated random logs: 4 for each release of format 1, and 5 for `511d4af`, of which one continues a log of `cd17f01`. Those of `511d4af` have
registrations, valid and invalid link settings, rosters, site changes, tokens, diagnoses, epoch keys, imports and expiries. From an empty store and from each
stored prefix, with a restart every 50 entries, the records equal byte for byte those that the release's own result converts to.

# Taking the replay out of the live rules

## Problem

Format 4 left 16 comparisons of `FormatVersion` in 11 files of live rules. Whoever changed how a roster, a count or a token is stored had to understand three dead formats first.

## Options

| Option | Why not |
| --- | --- |
| A package `ledger/migrate` with a frozen copy of the rules | Formats 1 to 3 use nearly every rule, so I estimated 2,500 copied lines. They would equal the rules of version 4, which the live code must keep for rolling upgrades anyway. |
| That package, calling into the ledger | It needs some 30 exported steps of a transaction that nothing else may touch. |
| Replay at open, before the state machine starts | The unapplied end of a log may be uncommitted, so it cannot be applied before Raft has decided. |
| **Files `migrate*.go` in the package, each composing its format's commands from the shared steps** | The compiler does not enforce the boundary, and a shared step can still change a replay. The stored histories catch that. |

Only the last was built. `Ledger.Apply` chooses between the live path and `replayEntry`. Three live functions were split into the steps that a replay needs, and a count of format 3 is applied by the live rule and then corrected.
Two hooks remain, in `storeGroup` and `storeMesh`, because those steps advance the shared counter. When the oldest supported version becomes 5, the rules of version 4 stop being live, and the frozen package becomes the better choice.

## Evidence

The stored histories of format 3 had no roster, token or site change, so they could not have shown a mistake in most of this. I first generated six more with `f674837`'s own source, with rotations, backfills, closures, resets, tokens, site changes,
expiries and a restore. They gave the release's records before the change, and after it.

## What stays

Rosters of formats 1 and 2 stay usable, with the meter's upgrade key. They look like support for old programs, but a stored cluster of `cd17f01` has pending totals and an epoch in force in that format, and its data must open whole.
