# Meter clocks: verify or hold, never relabel

## The problem

A reading had an interval number, its label, and no position on any timer. The meter worked out afterwards whether the label had been right: from a sum of clock steps, from downtimes, from final acks and from the
other meters' median. Then it encrypted or dropped the reading. A reading that was encrypted at once was compared with nothing.

We knew from the record: 12 bug entries concern these labels, several caused by the fix before them, and five known issues stayed open. Three tests named `…LeavesNoEvidence` proved that no rule could fix them,
because a right and a wrong clock gave the same state. That was true only of the inputs that we had chosen. A timer that runs without power tells them apart.

## The design

Each reading has a stamp on a timeline. The center's time, fetched about once a day, is an anchor on that timeline. A reading is encrypted once an anchor agrees with its label, and held until then.
[protocol.md](../docs/protocol.md#the-label-gate) has the rules. `labelGate` owns the held readings and the anchor, and `anchorFetch` the download.

`TestClockHistories`, 1,000 histories per row. Each cell is true readings lost / mislabelled readings accepted. The last release ran the same histories.

| Wrong clocks | True, mislabelled | `20d2da5b` | Persistent timeline | Bridged timeline |
| --- | --- | --- | --- | --- |
| None | 30,676; 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| The meter's | 20,383; 7,443 | 745 / 3,229 | 0 / 0 | 97 / 31 |
| The center's | 30,476; 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| Both, from the same 10 offsets | 20,583; 7,267 | 694 / 3,610 | 61 / 697 | 353 / 626 |
| Both, by one time server | 21,543; 6,896 | 1,181 / 4,907 | 579 / 5,364 | 975 / 5,245 |

In the whole simulation with only clock steps, dark meters and reboots (`TestClockStepsOfMetersAndServersLoseNoTotal`), 12 of 1,500 seeds lost a total before, and none violates anything now.

The last row accepts 9% more wrong readings than before. Our guess is that a reading which the old meter dropped is now kept, and the center later takes the same error. No meter can tell that from a right clock.

## Options

The first three rows come from a prototype, and the others from this code.

| Option | Result |
| --- | --- |
| Label readings by the fog's time alone | Rejected without a run. One wrong server would mislabel right readings, and the operator could choose a home's hour afterwards. |
| Only the boot ID and monotonic time | 481 readings lost with every clock right: those of starts that never reached the fog. |
| Bridge every held reading over a reboot | Meter's clock wrong: 146 / 864. A contradicted reading is released when its clock is corrected during the downtime. |
| Bridge only readings that no anchor has covered | Meter's clock wrong: 97 / 31. But a wrong center lost 1,528 true readings, where the old meter lost none. |
| **Also bridge those that the meters' median confirms** | 97 / 31, and 0 lost under a wrong center. Both wrong: from 848 lost to 354. The stub always has a median; a real leader has one only after it has sampled the clocks. |
| **The boot ID as the timeline of `Client`** | Not measured apart. A restart of the process needs no bridge, and keeps its anchor. The histories treat every restart as a reboot. |
| Bridge by the first reading of the new start, with no sample of the source's clock | Rejected without a run. A host without a battery is corrected within the half hour before that reading, so its wrong readings would pass. |

We had meant to delete the median. It stays for two decisions, and verifies nothing: which readings are bridged, and that a routine refresh does not replace an anchor which the other meters confirm.
Without the second, a wrong center would take 1.4% of the right meters out of the totals in each interval, as they refresh.

## Privacy

The prototype skipped a held reading whose label and value equalled another's. The operator could give two readings one label, confirm only the second, and see from the report whether they were equal.
The gate now keeps one record per label, and chooses by the stamps. That raised the lost readings with both clocks wrong from 48 to about 60. The attack is `equal_readings_under_one_label`, and its control restores the comparison.
The other attacks run with an operator that confirms every label, so the gate stops none of them.

Firmware without the gate ignores its records, so a meter can be rolled back, but it would never erase a held reading. The state therefore has version 4 exactly while a reading is held, and that firmware then refuses it.
We checked both with the release's code, and the return to this one.

## Smaller choices

- **A reading without `ClosedAt`** is stamped where the wall clock showed its close. Programs that follow the earlier docs keep working, and no reading is exempt. `HasOwnTimestamp` was such an exemption.
- **A total waits for a held reading until one later anchor has checked it.** A right meter with a wrong anchor then makes its total, and a wrong clock delays the seal by one exchange at most.
- **An anchor covers 1,344 tolerances, not 672 intervals.** Both are 7 days by default. With short intervals the second ended within the three hours that `fogsum sim` skips after key setup.
- **The check of a contradicted reading backs off** by an eighth of its age. One wrong reading costs 35 more exchanges in its week, where one per interval would be 672.
- **The shared bound is 736, not 672.** The history erases whole pages, so a meter that is dark for 8 days has up to 704 pending. At 672 it would have erased each new reading at once.
- **After a contradiction the meter asks another replica.** A follower passes the request to its leader, because a local reply would bypass the congestion window, and [puts its own time into the reply](independent-check-meters.md).
- **The clock notice is a sync request of its own.** Released fog nodes refuse an answer with an unknown flag, and ignore an unknown section.

## Cost

| | Before | After |
| --- | --- | --- |
| First key setup of 500 meters | 3,041,020 bytes in 7,536 datagrams | 3,091,020 in 8,536 |
| Exchanges for the time, with right clocks | 0 | 12 in 9 days, of 100 bytes each |
| A holder's writes per year | 156.1 MB in 211,335 | 157.7 MB in 212,378 |
| Memory of a simulated meter | 6,174 bytes | 6,357 |

## What went wrong

- The one extra exchange redraws every simulated run. Three expected-failure tests on fixed seeds stopped showing their bugs, and now use scripts or several seeds.
- Two tests of full links passed only on their seeds. Without the gate and with it, `TestOverloadedLinkDelaysATotalInsteadOfLeavingOutMeters` failed on 9 and 10 of 32 seeds,
  and `TestRelaysMeetTheDeadlineThatFollowsAnOutage` on 0 and 1 of 16.
- Three controls of the privacy tests stopped leaking, because the gate checks the history a second time. Their mutation now removes both checks.
