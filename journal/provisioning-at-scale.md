# Provisioning 24 million meters

## The problem

The authority's archive, a proposal and a signed file were each one protobuf message, which ends at 2 GiB, and every command held all of its input in memory. The center took a file as one change of at most
512 MiB, and 4,640 rosters had delayed a write by 4.2 s. By extrapolation, the first apply failed at 6 million meters, and signing 24 million needed 47 GB. At that size a day has 5,000 swaps and 1,600 renewals.

## The archive

| Option | Verdict |
| --- | --- |
| Pebble or bbolt | The authority's program is audited for having no database. A first signing is also one transaction of 4 GB, which bbolt keeps in memory. |
| A file for each neighborhood, under a manifest | A day rewrites 6,000 files, each with an fsync, and needs garbage collection. A backup becomes a directory that can be copied half. |
| One append-only file | It needs a commit pointer, recovery and compaction. A truncated copy would look like an older archive, from which nobody may sign. |
| A zip file | Its directory has no checksum, so damage could hide a neighborhood's history from the rules. |
| **One immutable file of hashed records, rewritten at each commit** | Chosen. The commit is the same atomic rename as before, the backup is the same one file, and the copy verifies every record. Proposals and signed files use the same code. |

The price is a write of the whole archive for each command, even to register one meter. These options were compared on paper, and only the last was built.

The registry was the hard part, because keys are random and a rotation needs the identity of every member. With identities in buckets by key, each batch of a first signing would rewrite nearly every bucket, about 900 GB in all.
So an identity lives in the record of its neighborhood. A bucket has only the manufacturer's two keys, and a separate record of 4 bytes a meter that names that neighborhood. Those small records stay in memory while they change.

## Batches

Only a move ties two neighborhoods, so the authority reviews groups of linked ones, 16 MB at a time, against a private copy of the archive that it commits once. Each batch sees the results of the earlier ones, like the next proposal.
That is the safety argument: whatever an operator gains by a batch boundary, it could gain by two proposals. The rules did not change. They read the archive through a view that loads on demand,
because a list of what to load in advance would turn each omission into a missing fact.

The authority finds the links itself. I first meant to take the planner's batches, but only the archive knows a move that the queue has lost. All of the authority's tests now run with one group to a batch, and that found two faults:

- One key that joined two neighborhoods was an error within a batch, and only an exceptable violation across two. It is an error again.
- Signing a proposal twice gave two files. I had grouped the output by the registry, where a moved meter is already at its destination, so the second file separated the sides of the move. The groups now come from the history.

A review signs as it goes, into a temporary file without a name, and `sign` only commits. A second pass would repeat the 190 µs that a renewed meter costs.

## The apply is no longer one change

An atomic apply of a day needs 6,000 group updates in one step of the apply loop, which I estimated at 0.2 to 0.6 s even with the rosters parsed beforehand, and a new command in the log. Instead the operator's program checks the whole file and sends it
in changes of 2 MB, each with whole moves. The chain is compared and swapped for each neighborhood, so an interruption leaves what a smaller file would have left. Neither the ledger nor its format changed.
With changes of 4 MB the slowest write took 111 and 388 ms in two runs, the second on an overloaded machine, and with 2 MB it took 121 ms. Those runs cannot tell the two sizes apart.

## The planner

It held every roster, and three maps of every meter. It now keeps headers, indexes only the meters that a file or the queue concerns, and loads members batch by batch.
An export takes 44 bytes a row plus its ID. The keys file is read after it and not kept. `roster sync` streams the latest rosters past that table. A digest of each neighborhood's members would save that transfer of 2 GB,
but could not find a new row with the key of an unchanged meter.

On 2.4 million meters and 3 cores, one run each:

| Change | Before | After |
| --- | --- | --- |
| The planner's review trusts the center's check of the uploaded keys | 8.4 s of CPU time for 161 renewals | 0.6 s for 319 |
| The table of IDs stores each hash | 2.8 s of CPU time in lookups | 1.5 s |
| The planner's review skips the subgroup check | `init`: 67 µs a meter | 17 µs, at 24 million |

I had expected the rotations to dominate a plan. After the first row it is the CSV reader, at 0.75 µs a row on one core.

## At full size

A first run, at the lowest priority on a machine with a load of over 120, took 63 to 71 s to plan or sign a day. Its slowest writes during an apply took 149 and 511 ms.
[The figures](../docs/performance.md#provisioning) are from a second fleet, on a machine that ran nothing else.

| Target | Result |
| --- | --- |
| Under 4 GB | Met, with 3.3 GB. |
| A minute each to plan and to sign | Met on the day with 1,616 renewals, which is a thirtieth: 37 and 41 s. The other two days had 2,867 and 2,596, because the benchmark adds whole days until it has enough. They took 55 to 76 s. |
| No total delayed by over 0.25 s | Missed once. One of 2,694 writes took 1,359 ms, in the first apply after a restart of the center. The other two applies had at most 54 ms. |

Signing is bound by CPU time: 239 to 470 core-seconds on 8 cores. The profile of `roster sync` at 2.4 million is flat, with 19% in reading the CSV file and 15% in the table of IDs. Neither was changed.

The slow write is not traced. The virtual CPUs waited 593 s for their host during those three days, against under 12 s in the other provisioning runs, so the machine may be the cause. `provisionbench` now also times the fsync of an unrelated file, to tell that.
My guess was a write stall of Pebble. But renewing all of 2.4 million meters, which applies three times the rosters that a day renews at full size, had a slowest write of 42 ms. A second full-size run, with stack dumps, exceeded its time limit during the setup.

`roster renew` with 72,000 dark meters of 128-byte IDs, which had exceeded a message's size, exits 0.

The benchmark's first day renewed 70% of the fleet. I had taken the first routine epochs to be 30 days away, but they begin after 10.

## What is left

- Signing a day is bound by two scalar multiplications and a signature check for each renewed meter. The subgroup check of a key that stays, a fifth of the whole, repeats an earlier one.
- The code grew. Without tests, the authority and the planner had 4,974 lines with subtotals, and have 6,339, against 5,797 at `20d2da5b`. Streaming deleted nothing, because the rules are the same and batches are new.
- A reset after forged rosters links every past move, and a connected group must fit in memory.
