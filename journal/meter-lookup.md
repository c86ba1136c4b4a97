# Finding one meter among 2.4 million

**Problem.** The lookup scanned every stored roster for the bytes of the ID. That had never been timed at fleet size, and
the dashboard's search now calls it as the user types, and again at each refresh. The scan grows with history, because
every monthly epoch stores all meters again.

All times are for 4,800 neighborhoods of 500 meters, on Pebble with a warm page cache and 3 cores of a busy AMD EPYC. The
two designs ran alternately, four times each. `go test -run '^$' -bench MeterLookup ./internal/center/ledger` repeats the second.

| Option | 1 epoch | 12 epochs | Cost |
| --- | --- | --- | --- |
| Scan all rosters for the ID | 131 to 199 ms | 1.9 to 2.4 s | None |
| **A sorted list of 32-bit ID hashes for each neighborhood** | 3.3 to 4.3 ms | 3.4 to 5.4 ms | 10 MB. Building it takes 0.9 to 1.4 s for 1 epoch, and 5.8 to 6.2 s for 12. |
| Search the rosters that are in memory | Not built | | It misses retired meters and earlier neighborhoods, so an unknown ID, the usual case while typing, still needs the scan. |
| A stored key for each meter | Not built | | A new ledger format, and 2.4 million writes in the apply loop at enrollment. |

**Choice.** The hashes. They are derived from the stored rosters, so no format changes and nothing can disagree after a
restore. A list is rebuilt when the signature of its neighborhood's latest roster changes. A match is confirmed by reading
that one neighborhood's epochs, so a collision costs a read and never a wrong answer.

Building the lists parses every roster, which takes three or more times as long as one scan. A first lookup would thus be slower than
before, so each center node builds them in the background, from a minute after its start and outside bursts of
publication. A lookup before that builds what it needs.

The same pass records each neighborhood's limits over time. The dashboard needs them to judge an old total by the limit
that it had, and the ledger's state holds only the recent epochs.

**A wrong guess.** The earlier estimate was 0.5 s for each month of epochs, from 40 neighborhoods that all contained the
ID and so were all parsed. The real scan took a third of that.
