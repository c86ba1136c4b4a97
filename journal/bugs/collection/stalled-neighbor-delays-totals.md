# Holders that report but never respond delay the other neighborhoods of their collector

- **Found by** the model that tested the [requests of stalled totals](stalled-retries-fill-window.md).
- **Symptom.** A firewall dropped the share responses of half of one neighborhood's holders. With intervals of 2 s, 26 of 45 totals of a healthy neighbor were late, against 39 before that fix and 16 at `f674837`. With 10 s, none of 9 was. The default timing was not run.
- **Cause.** Each lost response of a meter that is known to be alive shrinks the collector's window, and the retries of the current totals then fill it.

| Attempt | Late totals of 30, in simulated time |
| --- | --- |
| None | 13 |
| Only a holder's first timeout in a row shrinks the window | 12, because each report ends the row |
| No loss shrinks it | 0. Not kept: a queue that is too short to delay anything shows only as loss. |

- **Test.** `TestStalledNeighborhoodDelaysNoOtherOfItsMesh` in `internal/verify/simtest` is expected to fail.
