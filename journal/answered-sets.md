# Returning to a frozen set that a restore has lost

## The problem

The center is lost with a freeze that its archive lacks, the fog's disks are lost too, and a meter that the set lacked returns. The new leader froze a second set.
The holders had answered for the first and refused it, so the total was never published. A second way to the same loss needed only one fog disk less: the leader had
the stored set but lacked one of its reports, and then froze whatever it had.

## Options

| Option | Verdict |
| --- | --- |
| The center authorizes a set only once the archive has it | Every total would wait for the archive, and a restore from a backup file would keep the bug. |
| A holder names its set when it refuses a request, and the center freezes again | Too late. If 30 of 64 had answered for the first set, the request has meanwhile spent the other 34 on the second, and neither reaches 44. The center would also lose its rule that a frozen set never changes. |
| **The leader asks before it freezes a held interval** | Chosen. It is the first phase of Paxos. The center only says which intervals are held, and nothing changes for other totals. |
| The same, with a tag in each share request that only servers can compute, and that the holder returns | One honest holder would then prove the set. Not built: see below. |

The question is query 5 of the diagnosis with an empty bitmap. We first planned a new query and a capability bit. But a new leader knows the capabilities only as of its last
config, and firmware that ignores a query looks dark, which costs three timeouts. Released firmware responds to this one with an empty payload, which means "I name no set". So it needs no bit.

## Whom to believe

The center's authorization proves nothing, because it is a MAC under a key that the holder has. So the leader counts. It prefers the set on its own disk, then a new set, and
a named set only if too few holders are free for a new one. A recovery needs 44 of 64, so liars must be 21 to impose a set, and 21 can block any total by their silence.
More than 20 true claims win whatever 20 liars say.

Our first test demanded more, and failed: with 10 holders that had answered and 11 that named another set, the liars' set won. No count can do better. Ten true claims with 11 liars that say
"none" look like ten lies with 11 true "none", and the two need opposite decisions. So up to 20 holders that answered for a lost set count as dark. That needs the fog to die within the round trip
of its requests, together with the center, and liars besides. The tag would close it, for 8 bytes in every share request of every total, and only where the leader's view of a holder's capabilities is current.
A holder that has returned to earlier firmware would refuse such requests until its next roster sync. We judged that risk to ordinary totals the greater one.

If the named set lacks a report, the total waits for that meter, and keeps asking silent holders, whose return may allow a new set.

## Cost

A held total takes one more exchange with its holders. A holder stores the enrolled slots that its set lacks, in the coding of the request: no record for a complete set, and about
35 bytes for 50 of 500, so at most 24 KB for 672 intervals. The record is separate from the answer, which earlier firmware therefore still reads.

The exchange may cost deadlines on the slowest meshes. Of 2,000 seeds of `TestRestoreSeeds` from 10000 on, 2 had a late total before the change and 4 after it, all on 50 kbit/s meshes with 10 s intervals.
We did not trace them. None lost a total, although the checker's exception for a second frozen set is gone. One question for all the held intervals of a holder would save most of the exchanges.
