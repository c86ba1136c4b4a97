# What the bug fixes cost together

Each fix's entry has its own cost, mostly by design or from one run. To see their sum, we ran `fogsum sim run scenarios/scale/saturation.yaml`,
240,000 meters on one replica group, alternately at `f674837` and `fba14bf6`, three times each, on an idle 32-core AMD EPYC machine.
All six runs published 1,344 of 1,344 totals on time, without a violation.

| Measurement | `f674837` | `fba14bf6` |
| --- | --- | --- |
| Fog CPU per report (µs) | 31, 31, 30 | 34, 36, 32 |
| Center CPU (s) | 4.8, 4.6, 4.5 | 5.2, 5.4, 4.9 |
| Added latency, p99 (ms) | 373, 375, 382 | 452, 448, 399 |
| Added latency, maximum (ms) | 386, 375, 384 | 454, 772, 792 |
| Largest fog node (MB) | 395, 394, 391 | 430, 421, 418 |
| Report traffic (MB) | 72.6, 72.8, 72.8 | 83.3, 84.7, 84.3 |
| Backhaul (MB) | 71.4, 71.4, 71.3 | 77.3, 76.5, 77.1 |
| Readings of live meters without an answer | 1, 0, 0 | 1, 0, 0 |

The same comparison at `502d7e0` had similar figures, except for 6.9 to 7.5 s of center CPU.
We did not trace the increases to single fixes. The interval here is 14 s, so work that is done once per interval weighs 64 times as much per second as in production.
