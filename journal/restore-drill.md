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
