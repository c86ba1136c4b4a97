# The restore drill

A restored center holds every interval that the old one could have settled, until its signed outcome is
imported. The manual's first drill relied on timing: export in the middle of an interval, stop, erase.
Its test excused one held interval on a slow machine.

It passed twice, and then failed on two cores of a machine with a load average near 290. Two totals were
still pending at the export, the stop slipped past the next close, and 5 totals were left without any
outcome. A person pasting the commands would have been as slow.

The drill now erases the disks only if the export has no pending row and the
center stopped before the next close could be settled; otherwise it starts the center and tries again.
The test excuses nothing.

In a real loss of every center disk, the intervals that closed between the last export and the loss stay
without a total. That is the price of never giving a second answer.

## Two totals withheld after the restore

On a fresh 2-core machine, the interval after the restore was withheld as `too_few_meters`. The first
guesses were a resync of the meters and deferred reports. The restore was a coincidence: that interval is also
the first of the manual's Paillier epoch. Each meter built its comb tables in its first encryption, with
137-165 ms of CPU, and 50 processes did so at one close. That is about 3.8 s of both cores, and a total is
withheld after 4.7 s.

| Change | Own gain |
| --- | --- |
| A meter builds the tables at key setup and at boot | The first report no longer contains the build. It had 72,789 allocations, against 59 for the second. |
| An entry's inverse is the product of its factors' inverses | The build takes 65-76 ms of CPU (`BenchmarkBuildTables`, three alternating runs) |

The second change is there because the trial's setup window is the last second before a close, so a slow
build would delay that close instead. `TestManual` ran once per version, on two cores of a machine whose load
average varied from 78 to 280. Before, it failed in the same way, with 5 of 40 reports in time. With both
changes it passed, and elm's first Paillier total took 1.45 s, like the next two.
