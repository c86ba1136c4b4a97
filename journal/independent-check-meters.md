# Independent check of the label gate, meter input and site changes

The checker wrote none of this code. It read the gate against the design and its five privacy rules, listed the promises of the manual, and ran real processes against them.

## Method

Twelve runs had 3 center nodes, 3 fog nodes and 16 to 180 meter processes, with intervals of 6 s (3 s for the sites). Each home's energy was a known function of the second, and each published total was compared with the
sum over its included list. A UDP proxy logged every datagram. A build with an overlay of package `time` gave each process its own wall clock, which also put whole clusters at the two daylight saving changes of 2027.
A private mount of `boot_id` stood for a reboot.

| Run | Faults | Totals, all published | Readings in them | Wrong totals |
| --- | --- | --- | --- | --- |
| P1, before and after the fixes | A swap; a stuck, reset or garbage register; wrong meter and system clocks; other zones; restarts; a rollback and back; a fog failover | 90 and 90 | 2,640 and 2,653 | 0 |
| Lines, files and the release's example, before and twice after | Wrong clocks; late lines; a kill after every close; the two releases in turn; 20,000 old rows; a fog failover | 108 each | 3,177, 3,213 and 3,213 | 0 |
| End of summer time | Every center disk lost and restored; a fog restart meanwhile; NAT; 3% loss | 63 | 1,848 | 0 |
| Start of summer time | Old and new center and fog nodes; two failovers; a rotation; NAT; 3% loss | 63 | 1,869 | 0 |
| The center an hour behind for 7 intervals | A rotation; a failover; NAT; 3% loss | 63 | 1,866 | 0 |
| Two reboots while dark | Totals open for 10 intervals; wrong clocks | 57 | 1,691 | 0 |
| A pause of 8 intervals | 24 meters stopped; clock steps within the pause | 48 | 1,401 | 0 |
| Sites | 327 random commands before and after the finalization; 3 center kills | 82 | 656 | 0, and no wrong name, feeder or substation |
| Nine hostile sources | Kills, rollbacks, clock steps, and new values for used intervals; 10% loss | Not compared | | |

No meter sent two payloads for one interval in the `report` datagrams of any run. The check does not see the reports within answers.
Of 141 variants of two files, 104 gave the expected readings, one the expected missing reading, and 36 a refusal of a row or the file. None was misread.

## Promises

| Promise | Result |
| --- | --- |
| One report per interval, across kills, rollbacks and conflicting input | Held. Every encryption passes the history. Crashes at each write, eviction and erasure were read, and rest on the existing tests. |
| Rule 1: nothing sent depends on a comparison of values | Broken in the timing of a datagram: find 3 |
| Rule 2: a returned report has used its interval. Rule 4: unverified readings are evicted first. | Held |
| Rule 3, and the design's timer that nothing adjusts | Broken in `Client`: find 1 |
| Rule 5: another replica gives another opinion | Broken: find 4 |
| A wrong clock, flag or zone puts no energy into another interval, and `status` names the meter | Held, except under a slew |
| P1: a swap costs one reading, a stuck register gives none, and one that returns is accepted | Broken: finds 2 and 5 |
| A timely line is recorded; a late one needs its stamp; a resent one changes nothing | Broken under a wrong system clock, and by a pause: finds 6 and 8 |
| A file's rows survive a wrong system clock, and a long file can be resumed | Held, at a high cost: find 7 |
| The release's example works unchanged, and the release opens the state unless a reading is held | Held |
| A field has the value of its last entry, only `withdraw` deletes one, and both refuse a settled time | Held: 164 updates and 34 withdrawals were applied |

## Finds

| | Defect | Fix | Test |
| --- | --- | --- | --- |
| 1 | **Wrong totals.** `Client` stamped on the clocks that NTP slews. A wall clock that slews away takes the timeline with it, and confirms its own labels until the next anchor. At 8%, which the duration rule admits, the error passes the tolerance in 94 minutes. Found by reading. | The raw timer plus the time in suspension. Uptime and erasure use it too. | `TestHostTimerIgnoresASlewAndCountsASuspension` |
| 2 | **Wrong totals.** Any rise across a restart was accepted, so a register that came back stuck at 999,999.999 read as zero consumption. One such telegram on an idle register stopped all readings for good. | The rise is bounded by a day of the largest load, 24 MWh. | `TestRestart` |
| 3 | A repeat of a held reading ran the due work and the eviction only if its value was equal. The time of a datagram showed the comparison. | Neither case does any work. | `TestOutputAfterARepeatIsIndependentOfItsValue` |
| 4 | Every replica returned the leader's time. | The follower overwrites the center's time in the reply that it relays. | `TestFollowerStatesItsOwnCenterTime` |
| 5 | **Lost readings.** A faulty register's return was measured from the previous telegram. A tariff that had counted over 3 kWh meanwhile and was then idle stopped all readings until it counted again. One telegram of zeros after a restart did that. | The allowance runs from the last accepted value. Such a return starts a new baseline, so no reading has the unseen rise. | `TestTelegrams`, `TestRestart` |
| 6 | **Lost readings.** A source with its own right clock lost all 18 readings under a system clock that was an hour off. | A line is also timely by the center's time. All 18 are in their totals. | `TestTimelyLineIsRecordedUnderAWrongSystemClock` |
| 7 | A reading older than any anchor's coverage was held for a week, which blocks a rollback and `--exit-when-done`. A file with 20,000 old rows gave 17,022 purges and `dropped` events in two minutes. | `Record` refuses it, and a file gives one event. | `TestReadingThatNoAnchorCanCoverIsRefused`, `TestOldRowsGiveOneRefusalAndWaitForAStepOfTheWallClock` |
| 8 | **Lost totals.** Lines that waited in the pipe of a paused process were refused as late. The history check found it, with 5 lost totals; our first runs had no pause. | The reader knows when its input was last empty, and stamps a line within that stall. | `TestLinesThatWaitDuringAStallAreStampedAtTheirCloses`, `TestWaitForInputIsNoStall` |

For find 8 the stamp is the previous line's plus `duration_s`, which no clock alters. Only after a gap in the intervals is it the system clock's close, so a wrong label passes if it follows a gap within a pause,
and the system clock is right at the end. Using that clock for every line would have passed all the lines of a clock that was corrected during the pause. We also rejected inferring the stall from a burst of lines,
because a source that resends its log under a slow clock looks the same.

For find 4 we rejected a local reply. It would bypass the congestion window, and lack the meters' median, without which a wrong center's readings are not bridged.
The cost of find 5 is that a faulty register which changes to a second wrong value within the allowance, and sticks there, is accepted. That input equals a true return.

## The authors' deviations

- **The bound of 736** is right. The history erases by pages of 32, so 672 would evict each new reading of a dark meter.
- **The meters' median** verifies no label, so it cannot release a wrong reading. It stays.
- **`--accept-registers`** is needed, because the reset of an idle register equals a stuck one. Left in a service file, it removes the check across restarts, as the manual implies with "once".
- **The changed tests** are as strict as before. The privacy fixture confirms every label, so the gate hides no attack, and each control still succeeds. `TestDelayedFogTimeVerifiesNoReading` fails without its rule.
  The deleted tables covered the deleted code.

## Limits that we saw and left

- A meter with a wrong DST flag passed the gate while the center had the same error, and kept that anchor after the center's correction. The median disagreed, and could have vetoed. But it samples wall clocks, which a P1 reader does not use.
- A meter that fetched an anchor from the wrong center held three true readings. After the correction their totals were sealed before its next check.
- A host whose clock is wrong at its second dark boot loses the readings of the first (6 of 6). Bridging again after the correction would release the wrong readings of a host without a battery.
- A paused P1 reader loses the intervals of its pause (9 for a pause of 8), because their lengths come from the telegrams' arrival.
- A share holder whose system clock is over an interval behind answers no request, also with `--p1`. The manual now says so.

## Not tested

A physical meter or serial port, a real slew, suspension or power cut, intervals of 15 minutes on real processes, `paillier`, relays, and a week of real uptime. Finds 1 and 4 have only Go tests.
