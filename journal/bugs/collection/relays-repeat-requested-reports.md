# After an outage, relays sent each report twice, and the next totals were late

**Found by** the radio case `relays-backlog`: totals took up to 163 s if the outage had ended in the minute before their close.

**Cause.** The request that confirms a meter's epoch makes it encrypt its reading, and the answer carries that report. The meter also handed it to its parent, and named the parent in the answer, although that had nothing yet.
The fog then asked the head, with the whole window, for no report or for duplicates. In two traces those were a third of all answers.

**Fix.** A report that is encrypted for the answer to a request is not relayed. A meter that holds nothing names no parent in an answer with its own report.

| 1,000 relays, 15 outages that end from 60 s before to 40 s after the close | Totals passing, of 30 | Median | Slowest |
| --- | --- | --- | --- |
| Before | 0 | 158 s | 191 s |
| The report is not relayed | 7 | 135 s | 167 s |
| And no parent is named | 23 | 114 s | 141 s |

**What the link can carry.** It delivers about 11 answers per second. 1,000 requests and 90 shares take 99 s, and no reading is certain before the burst ends at 30 s, so about 150 meters are asked twice, which takes 14 s.
An outage that ends after the close therefore leaves at most 7 s to spare. Of the 6 late totals, 5 followed one that ended 13 to 30 s after it, and the other took 121 s. The seventh lacked 3 of 500 meters.

**Cost.** If that answer is lost, no bundle has a copy, and the fog asks again. No format changes, and earlier firmware works as before.

**Test.** `TestRelaysMeetTheDeadlineThatFollowsAnOutage` in `internal/verify/simtest`, which failed without the fix.
