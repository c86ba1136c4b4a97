# A restart of all relays after the burst erased the bundles

**Found by** the radio case `relays-reboot`, whose restarts 32 to 42 s after the close all failed. With 2,000 relays it needs no new port: totals took over 270 s.

**Cause.** `held` is in RAM, and a stored report was handed over only when it was encrypted. The fog then had to ask each meter singly, and each one at a new port had to announce first.

**Fix.** A restarted meter with a parent relays its stored report again. A head takes the cursor of its first request as the start of its new list, because the fog's cursor only rises.

| 1,000 relays restart 31.5 to 45.5 s after the close, half at new ports | Totals passing | Median | Live meters included |
| --- | --- | --- | --- |
| Before | 0 of 20 | 182 s | 98.71% |
| Every meter relays again, with the cursor | 0 of 20 | 286 s | 99.16% |
| Only those with a parent, without the cursor | 4 of 40 | 251 s | 98.49% |
| **Only those with a parent, with the cursor** | 47 of 60 | 106 s | 99.8% |

In the second row, about 130 children of the border router held a report that the fog already had. It never asked them, so they repeated their notices, which collapsed the mesh from 80 s on.

**Still open** (`relays-reboot`). Of the other 13 totals, 8 lacked 3 to 8 meters and 5 were late. They were not traced.

**Cost.** The fog fetches some reports twice. No format changes, and earlier firmware works as before.

**Test.** `TestRelaysThatRestartAfterTheBurstHandOverTheirReportsAgain` in `internal/verify/simtest`. Its 8 totals take 72 to 91 s. Without the fix none passes, and without the cursor 4 do.
