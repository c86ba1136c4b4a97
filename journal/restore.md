# Restoring the center

The [log archive](log-archive.md) has since replaced the import of exports, and orders restores by a counter.

The hold and the counters have changed since: see [provisional totals](bugs/restore/drill-holds-provisional-totals.md) and [the stop time](bugs/restore/restore-stop-time.md).

## The problem

A backup is older than the center that it replaces. Loading it as it is breaks three things:

1. **An outcome changes.** An interval that was published after the backup is open again.
   Fog nodes have deleted its reports, so they would withhold it, or freeze another set.
2. **Counters repeat.** Fog nodes and meters ignore an incarnation, view, revision or version
   that is not above the one that they hold, and an old disk marker can match a new view.
3. **An acked report is lost.** The backup's last active view is not the real one. If it was
   {0, 1} and the real one {1, 2}, a view of {0, 1} proves nothing once 1 has restarted.

## Outcomes

| Option | Verdict |
| --- | --- |
| Compute the intervals again | Breaks the first promise. |
| Recover outcomes from fog nodes | They keep no totals, and would have to keep signed ones indefinitely. |
| Withhold the gap | `withheld` is a different outcome too. |
| **Hold the gap as pending, and import signed outcomes** | Chosen. |

Each outcome is signed, so any user's export with included lists can fill the gap, and nobody
has to be trusted for it. A held interval never expires. Fog nodes see it as settled; otherwise
the watermark would stop, and the list of exceptions in each group's state would grow forever.

The gap ends at `--stopped-at`, plus half a cutoff for clock skew. The default, now, is always
safe. An earlier time saves the intervals of a long outage, which fog nodes still hold, but it
is the operator's statement: if it is too early, a total can change. The ledger catches a time
before the backup's own latest outcome, and an import that contradicts a stored outcome.

That bound needs a rule that the ledger did not have in its first design: **nothing is settled
before its close**. Two paths broke it. A fog node with a fast clock could freeze a complete
set at any time, and `data_lost` covered intervals up to the ack horizon, four ahead. Holding
up to the horizon would have been simpler, and would lose 75 minutes of totals in every
restore. Now a freeze waits for the close less the skew tolerance, and a lost interval that is
still open is withheld after it closes. The interval that is open during a restore is
published.

## Counters

A fixed jump fails when the same backup is restored twice, because both restores issue the
same values. The base is therefore the restore's Unix time in seconds, times 2^20, and the
32-bit route version is the time itself. This assumes that the restoring machine's clock is
later than at any previous restore.

Two mistakes were found afterwards:

- A neighborhood that was created after the backup, and again after the restore, got a high
  revision but view numbers from 1. `TestRestoreExceedsEveryIssuedCounter` found it.
- The restore first reset incarnations to 0. A follower only reads, and a read reports only a
  *lower* incarnation as stale, so it would never have registered again. Each node now gets a
  high incarnation that no process holds.

## Acked reports

The restore substitutes a last active view of all replicas and members, each at incarnation 0,
with the highest horizon that the old center could have leased. The ordinary activation test
then does the rest: no member counts as not restarted, so all must be present, and one must have
a marker at or above the backup's view. Otherwise the next few intervals are in doubt, as after
any other loss of a view. Fog nodes need no code for a restore.

This trusts the backup's replica lists. If two of a group's three replicas were replaced after
the backup, the last real view may have had no member that the backup knows. Take a backup after
each change of replicas.

## Rosters

Meters never go back to an older roster, and the running ledger refuses a retroactive one. So
rosters signed after the backup are part of the restore (`--rosters`), where they are checked
against the backup's horizon and not the clock. A signed file also carries the placement of new
neighborhoods. Replaying one that predated the backup reverted later replica changes, which the
end-to-end operations test found. A restore now adds only the definitions that the backup lacks.

## Tokens

A restore first brought back every token of the backup, those revoked since included, and the manual only advised a new
backup after each revocation.

| Option | Verdict |
| --- | --- |
| Log revocations in the deployment directory | Any operator's machine can revoke, so no copy is known to be complete. |
| `--keep-token NAME` | A leaked token may have been replaced under the same name, and the backup has the leaked one. |
| **Revoke all, and print their names and scopes** | Chosen. Every API client needs a new token after a restore. |

## Online or offline

We first wrote the restore as an RPC that streamed the backup through Raft into a new, empty
cluster. It needed a "restoring" state in the ledger, resumption, and its own authenticated file
format, and it would have put gigabytes through the log. The offline restore of one node reuses
the snapshot format, and the other nodes copy from it as any empty node does. We deleted the
RPC before measuring it.
