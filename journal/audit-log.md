# The audit log

[docs/audit.md](../docs/audit.md) describes the result.

## The problem

A study of users' jobs created and revoked a token, renamed a neighborhood, took a backup and read meter lists twice. The center's logs gained four lines, none with an actor, and the backup and both reads left none. All operators shared one certificate.

## Where a record is made

| Option | Verdict |
| --- | --- |
| Each handler writes its record | The next handler forgets it. Two operator commands were added on the day of this work. |
| The ledger derives the text from each command | Complete, but the wording becomes part of the state machine, and needs a cluster version to change. |
| An interceptor records each call before it runs | A record then stands for a change that was refused, and retries repeat it. |
| **An interceptor names the caller, and the proposer attaches the record to the command** | Chosen. The record and the change are one log entry. Only changes of Raft's members, which are no commands, are recorded beforehand. |

Values come from reflection over the request, so a new field appears without any edit. Fields of bytes are left out unless they are listed, which keeps hashes and keys out by default.
A method or a path without a class is recorded anyway, and fails a test. The API's test also requests each path, and compares the rule with whether the body names a meter.

The first plan cut a record at 1 MiB. An operator could then have hidden one value behind padding. The records now travel inside the staged change, so their size needs no limit of its own.

## Reads

A follower of the feed sends a request whenever its wait ends, and `fogsum status` asks every node. One record for each request would bury the others.

| Option | Verdict |
| --- | --- |
| Count reads in memory, and write a summary later | A crash loses the evidence of a read that was served. |
| Each node remembers what it has recorded | One `status` gives six records, and the memory is wrong after a restore. |
| **The ledger stores the keys of this hour's reads** | Chosen. A repeated read costs one local lookup, and the log entry removes a race between nodes. |

The price is that the log says in which hours a token read, and not how often. A read whose record fails is refused. The API needs a quorum for its read barrier anyway, so little availability is lost.
`status` is the exception, because it is most needed without a quorum: it drops the meters' IDs. A command that acts on those IDs treats that as unavailable, since it would take the omission for an empty list.

An audit command does not end the phase `restored`. Otherwise a look at the status would start the hour in which fog nodes return their copies.

## Storage

Records reuse segments, and with them the repair, the archive and backups. They are not part of a day's segment, because a retention deletes those.
A record's key is its history and sequence. With a sequence alone, a restore from an older state would reuse numbers, and neither an import nor the check for a redundant file could tell two records apart.

## Not built

- A hash chain. Without an outside witness, whoever can rewrite the log can rewrite the chain.
- Roles, and the revocation of one certificate. Replacing the CA already revokes.
