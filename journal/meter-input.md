# Meter input without inference

## Problem

The sources of `fogsum meter` had 2,204 lines and 46 bug entries, 26 of them about one question: which sample of a cumulative register is the bad one. A test already showed that two true
histories and two faulty ones give the same input, and several fixes had caused the next bug. The rules also refused real homes: a load that rose by over 15 kWh in an interval had no reading.
Three known ways to a wrong total remained.

Utilities split this work. The meter states validity, and a later system estimates and corrects single readings. Our totals are final and nobody sees a reading, so there is nothing to correct later.

## Decision

Lines and files give interval energy only. `--register`, `--register-rollover-kwh` and the detector of registers that were given as readings are deleted. P1 keeps one rule, in `registers.go`
(94 lines): no register decreases, or rises faster than the largest load, against the last accepted telegram. The package now has 1,529 lines, with the stamps and the stored registers.

| Option for P1 | Verdict |
| --- | --- |
| Compare only consecutive telegrams, and keep no state | Rejected. A register that falls to 0 and stays there costs one reading, and then reads as zero consumption for ever. |
| Compare with the last accepted telegram, and nothing else | Rejected. A rollover ends the readings for ever. And the permitted rise grows with the time since that telegram, so a register that is stuck 100 kWh too high is accepted after 6 minutes. |
| **The same, and a faulty register keeps its verdict until its value changes** | Chosen. If it then counts on, that interval has no reading, and the next one does. |
| Bound the rise by `--max-reading-wh` alone | Rejected. With a low limit, a short real peak would count as a jump. The bound is never below the default, 1 MW. |
| No bound on the rise | Rejected. A step of 100 kWh in one second would be a reading. |

### Wrong guesses

- **Skipping a telegram that its successor contradicts, before the comparison.** It looked like a cheap way to ignore an outlier. But when a register falls by a few Wh and sticks, the skipped telegram is the true one,
  and the stuck value passes against the one before. The table test gave 2,700 Wh for 1,800. Now every telegram is compared, and the successor only decides which telegram ends an interval.
- **Keeping the state in memory.** The first version advised a restart as the way out of a refusal. That made every power failure a way from a stuck register to a wrong total, which the
  earlier release did not have. The state is now stored at each start, once a day and at a fault, at most once a minute. `--accept-registers` is the way out. The earlier release stored a sample with each reading.
- **The property test's offset of 5 kWh.** Its end is a rise within the bound (5.6 kWh in 10 s), so 4 of 300 seeds had a wrong reading. That is the limit below, and the test now uses faults that the rule can see.
  1,500 seeds pass, and CI runs 60.

An [independent check](independent-check-meters.md) later bounded the rise across a restart, and measured a faulty register's rise from its last accepted value.

### What it costs

- A wrong value that a home could have produced is accepted: a register that stops at its true value, counts at a wrong rate, or steps up within the bound. So is a register below `--max-reading-wh` that a line
  or file gives as a reading, which the detector used to catch. We considered keeping it for files that rise for a whole day. It would refuse synthetic ramps, and miss every short file.
  `TestTelegrams` and `TestLoadOfAnySizeIsRecorded` state these defaults.
- A spike of two or more telegrams on an idle register looks like a true rise and a stuck register. The meter refuses until the register counts, or until `--accept-registers`.
- A meter without an identifier loses each interval with a silence of over 30 s.

## Other countries

We ran the 19 example telegrams of the Python library ndokter/dsmr_parser through both parsers, and read public reports of Swedish, Hungarian and Lithuanian meters. Five have no checksum or no electricity register, and are refused.

| | `20d2da5b` | Now |
| --- | --- | --- |
| Read, of the other 14 | 13: not the Swiss one, on channel `1-1` | 14 |
| With an identifier, of the 13 that have one | 9: not the Irish, Luxembourg, Hungarian and Swiss ones | 13 |

An unread identifier gave a wrong total: a swap to a meter that was 4 kWh higher was published as 4,580 Wh for 580. Two more faults lost every reading. Hungarian meters write a closed breaker as `ON`, which was
taken for an open one. And `W` always meant UTC+1. It is now the winter time of `--time-zone` on any date, because Swedish meters send `W` in summer too. We rejected inferring the offset from the system clock: a
clock that is an hour wrong would then look right. No physical meter was tested.

## Stamps

| Source | Stamp | Rejected |
| --- | --- | --- |
| P1 | The arrival of the telegram that ends the interval | Keeping the comparison with the system clock. It lost the readings of a reader without a battery clock, and the label gate holds those of a wrong zone. |
| Line | Its arrival, or `closed_at_s` | A required stamp and status, which would break every source. Holding a late line without a stamp: its event would blame the clock. |
| File | The moment at which the system clock showed the close | An exemption from the gate, which any caller of package `meter` could set. |

A file's rows were at first held for ever if the system clock was wrong at the start, as on a board that gets its time a minute after booting. They are now recorded again after a step of that clock.
A source that resends its log after a reboot has stamps of another timer, so such a line never replaces a held reading.

Of 125 variants of two files, as spreadsheets and people save them, 92 gave the expected readings and one the expected missing reading. The other 32 were refused with the row or the cause named, and none was misread.
A last row without a line break is among those, because `412` can be cut to `41`.
