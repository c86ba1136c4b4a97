# Rosters on disk

Every center node held the parsed roster, the secrets and the pads of every epoch. `roster renew` schedules the next epoch weeks ahead, so two are normal. At 6 million meters with two epochs, a node had 4.8 to 5.0 GB resident,
which extrapolates to 19 GB for 24 million. The target was 5 GB. [center-at-scale.md](center-at-scale.md) describes the benchmark.

## What a total needs

| Step | Needs | Bytes per meter |
| --- | --- | --- |
| The apply loop's checks | Who is enrolled, and who has no key | Under 1: only the 5% that may join or leave are listed |
| The hash of the frozen set | The epoch keys | 32 |
| Decryption | The pads | 32 |
| The hash of the included list | The IDs | 15 in the benchmark |
| Authorizations | 64 keys, and the committee in the scheme's parameters | 8 |

Long-term keys, secrets and all other epochs are needed only for configs, key uploads and operators.

| Option | Why, or why not |
| --- | --- |
| Keep compact rosters in memory, sharing IDs and keys between epochs | 143 bytes per meter with two epochs, and more with three. No reader would have needed a change. |
| Read the roster for each total | Two reads of 45 KB per total, and a burst would depend on the page cache. |
| Keep the sum of the pads, and derive those of missing meters | Saves 770 MB more, for a read of the secret cache per total and a change to both schemes. |
| `roster.Roster` without its members in the ledger | The smallest change, but a forgotten reader would see an empty neighborhood and no error. |
| **A summary type in the ledger, and the table above in the service** | The compiler found every reader. Only this one was built. |

## Reading a roster

A request keeps its `State` while the store advances, so the stored roster may be newer than its summary. Later late keys are cut off, because they are only appended. Any other change fails the request as transient.
Returning the newer roster was tempting, but a config would then mix two versions of a schedule. In the apply loop a mismatch stops the node: as a rejection it would depend on the cache, and differ between nodes.

A cache holds the 500,000 members that were used last, because each key upload and each statement of capabilities looks its meter up in the apply loop. Weak pointers would have needed no size, but on a small heap each
collection would empty them, and the reloads would cause the next.

Making that invariant explicit showed an old fault. If one change amended an epoch and then reset a later one, the reset rebuilt the schedule from the store, without the amendment. Memory and disk then differed until a restart.

The index of moves read every roster after each change. From disk that would take 10 s, so it now keeps 4 bytes per meter and reads only changed rosters.

## Secrets

An epoch's secrets go to the [secret cache](secret-cache.md) when it is scheduled, and its pads are derived when its first interval opens, a whole interval before its first total. Three things followed:

- A file was bound to all its epoch keys, so one late key made it unreadable. That did not matter while the secrets were in memory. A load now also tries each shorter list of late keys.
- A config includes the epoch before the unsettled ones. Its secrets were deleted each minute, so nearly every config repeated 500 key agreements. They now stay as long as a config has the epoch.
- A new node streams the files from a peer, as they are: 12,000 took 2 s. It authenticates each when it loads it, so a wrong file costs only the computation. The transfer ends after about the time that computing would take.

A node is ready only with the keys of the epochs in force. A strict rule would hurt a cold start, in which each node needs only its own fog nodes' keys to publish. So an unready node serves fog nodes if no peer has keys.
The cost is that a restart takes longer to read as ready: 19 to 29 s instead of 5 to 7 s, for 6 million meters on a share of five busy cores. The old node then computed for another 21 to 28 s, while its totals waited for keys.
Deriving a pad takes 3.2 µs, nearly all in `crypto/hkdf`, or 77 core-seconds for 24 million meters.

## Garbage

The live heap is 2.7 GB at 24 million meters, and 12,000 connections add about 0.7 GB with their stacks. `GOGC=50` would add half of that again, although 2 GB of it has no pointers and costs nothing to mark.
A fixed `GOMEMLIMIT` makes a larger fleet thrash. The node therefore lowers its percentage so that about 640 MiB of garbage accumulates, between 15 and 50%. A fleet of up to about 8 million meters stays at 50%.

If all neighborhoods change epoch in one interval, a node holds both sets of keys until the old epoch is settled and the next eviction has run, which adds 2.2 GB for some minutes. Routine rotation is spread over a month.
