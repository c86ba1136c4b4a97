# Time in a meter: erasure, expiry and rollback

## Problem

A meter judged a roster's expiry by the later of its clock and its newest reading, so one reading in 2070 refused every later roster. It retired by its
wall clock, so one unsigned bit and an old roster made a new meter erase its key. Erasing epochs by that clock would have added a third such fault,
and an operator that stops the clock would have prevented the erasure.

## Where the time comes from

These were compared by counterexample, and only the last was built.

| Option | Counterexample |
| --- | --- |
| Count readings after the epoch's end | A clock that is ahead for 7 days erases the epoch in force. A collected meter takes no readings. |
| One lower bound for the meter: the latest signed time, plus uptime | It only ratchets. A timer that is 2% fast is a week ahead after a year, and then erases every epoch early, for good. |
| Each epoch counts uptime from its roster's signed time | It is late by the time from signing to delivery, which is days. |
| **The same, and the wall clock may add up to half the retention at delivery** | Exact with a right clock and delivery within 3.5 days. With any clock, no earlier than 3.5 days after the end. |

Each later roster advances the older epochs' timers, which covers time without power. A new epoch inherits nothing, so errors do not accumulate.

My first version refused a roster only once it was due for erasure. The existing test of an expired roster under a clock that is set back then failed,
rightly. So an epoch keeps a second time without the wall clock's part, and expiry uses that.

## Eviction

One mark below which all intervals are refused also locked meters out: after 7 days of a clock that is ahead, the mark is in the future. Evicting the
lowest interval first has the same effect, because each new, correct reading is then the lowest. Readings now leave in the order of recording, and
the mark is up to eight ranges. The intervals that a wrong clock has really used stay lost for that meter, because it may report only once for each.

## The monotonic counter

Each commit stores the counter's next value, and then increments it. Opening must accept a state that is one ahead, for a power cut between the two.
That lets an attacker collect different states with one value. With one extra commit at each opening, the seeded test found an obsolete copy that opens.
With two it finds none in 50,000 openings. My first test, with 5,000 openings and fewer power cuts, passed with one commit too, and so showed nothing.
