# Lengths and outages of live sources

## Problem

For a line without `duration_s`, the meter added up the time for which it had seen the wall clock inside the interval. The operator let the interval almost pass, stepped the
clock back to its start, and stepped it forward to its close. The source began anew at the start, so its line covered a moment, while the meter had observed 15 minutes. A total of 500
homes was one home's reading.

## Options for lines

| Option | Verdict |
| --- | --- |
| Refuse any interval with a clock step | The meter cannot see the clock of the source, which may be another device, nor a changed rate. Rejected. |
| Time the arrival of lines | A pipe buffers, and a backlog arrives at once. It says nothing about when the source reset its counter. Rejected. |
| **Require `duration_s`** | Chosen. It deleted the clock monitor. |
| Require `outage_s` too | It would refuse every source that followed the manual and left blackouts out. |
| **Without `outage_s`, require a mean of 40 W** | Chosen. A blackout's zeros fail it. To pass it in 90% of the homes, the operator must leave the supply on long enough for the others' readings to be unknown. The bound is a judgment, not a measurement, and is weak where most homes draw kilowatts. |

A file stays exempt: it is read once, before any clock matters, and data sets have no such columns. Whoever feeds files from a live logger must add them.

## P1

The telegram's time only numbers the interval, since the operator sets that clock too. Length, outage and energy are all taken between the same two telegrams, so no sequence of steps
can separate them. The timer is `CLOCK_MONOTONIC_RAW`: Go's monotonic clock follows NTP's rate.

| Question | Chosen | Rejected |
| --- | --- | --- |
| The telegram of a close | The first after it that lies between its neighbors | Interpolating: the total would not be a sum of metered values. The first without confirmation: a spike with a valid checksum would count. |
| Outage | Silence on the timer, plus the counters, the log, the breaker and the voltages | The log alone: it is by the adjustable clock, and omits short failures. |
| A restart | Lose that interval | Storing the timer: nobody watched the supply meanwhile. |
| A wrong DST flag | Refuse a time 5 minutes from the system clock | Trusting it: an hour's energy would be in the wrong totals. |

The parser agreed with `dsmr-parser` 2.1.1 from npm on the verdict, time, registers and failure counts of 10,003 telegrams: 10,000 generated, of which 2,000 had a flipped bit, and three published
examples of versions 4.0, 4.2 and 5.0. That parser ignores the DST flag, so `TestTimestampsAcrossDSTChanges` checks the repeated hour against the time zone database. No physical meter was tested.

The Python library of that name (ndokter/dsmr_parser) was read, and not run. This reader was given the DSMR 4.2 and 5.0 telegrams of its tests, and returned the times, registers, identifiers and
failure counts that those tests assert. It also has their verdict on a removed line, a missing checksum, three malformed empty failure logs, Latin-1 text and padding. Its OBIS codes and CRC are the same. For each
15 minutes of 2027, the time equals that of Python's `zoneinfo`, which the library uses. Three things differed:

| Difference | Decision |
| --- | --- |
| The library opens a DSMR 4 port as 7E1, and users report Kaifa meters that need it. The standard says 8N1. | The reader now strips the parity bit of a line whose carriage return has one. No flag is needed, and the checksum still applies. |
| If a checksum line loses its line feed, the library keeps the next telegram. | Left. This reader skips both, and the next one closes the interval. |
| The library uses the DST flag only in the repeated hour. | Left. A flag that contradicts the date puts the time an hour from the system clock, so the telegram is refused. |
