# What the bug fixes cost together

Each fix's entry has its own cost, mostly by design or from one run. To see their sum, we ran `fogsum sim run scenarios/scale/saturation.yaml`,
240,000 meters on one replica group, alternately at `f674837` and `502d7e0`, three times each, on an idle 32-core AMD EPYC machine.
All six runs published 1,344 of 1,344 totals on time, without a violation.

| Measurement | `f674837` | `502d7e0` |
| --- | --- | --- |
| Fog CPU per report (µs) | 33, 32, 31 | 34, 35, 32 |
| Center CPU (s) | 5.0, 4.5, 4.7 | 6.9, 7.5, 6.9 |
| Added latency, p99 (ms) | 419, 398, 393 | 424, 407, 404 |
| Added latency, maximum (ms) | 430, 398, 394 | 785, 628, 942 |
| Largest fog node (MB) | 391, 392, 393 | 421, 422, 421 |
| Report traffic (MB) | 72.6, 72.9, 72.4 | 85.2, 82.7, 85.3 |
| Backhaul (MB) | 71.5, 71.3, 71.4 | 76.4, 76.2, 77.5 |
| Readings of live meters without an answer | 24, 3, 0 | 0, 0, 0 |

We did not trace the increases to single fixes. The interval here is 14 s, so work that is done once per interval weighs 64 times as much per second as in production.
