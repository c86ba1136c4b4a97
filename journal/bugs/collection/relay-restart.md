# A restarted relay did not hand over its report

**Found by** the model that tested the meter: one relay that restarted at a new address missed the next total on an idle mesh. The radio cases showed the same for a reboot of a whole mesh (K8).

**Cause.** A meter forgot at a restart which intervals its roster was confirmed for, so its next reading waited for a request. Every relay then had to be asked singly, at ten times the airtime of a bundle.
At a new address no request arrived, and a relay spreads its announcement over five minutes.

**Fix.** The commit that settles a report also stores what its final ack proves: the roster of two more intervals. That needs no clock, so a clock corrected while the meter was off cannot falsify it.
A head with reports announces at once, and a relay whose reading still waits for its roster within a burst.

Totals passing, on 12 to 16 seeds from 70000:

| Case | Before | Stored confirmation | And the earlier announcements |
| --- | --- | --- | --- |
| `relays-reboot-same-ports` | 58% | 100% | 100% |
| `relays-reboot`, half at new ports | 25% | 22% | 69% (32 seeds) |
| `multihop-reboot`, half at new ports | 22 of 32, from seed 0 | | 21 of 32: no gain |

An earlier announcement by every holder, and handing over a stored report again after a restart, left totals unpublished for 300 s.

**Cost.** One record of 4 bytes in the meter's state, without a further write.

**Tests.** `TestFinalAckConfirmsTwoIntervalsAcrossARestart` and `TestRelayAtANewAddressDeliversItsReportWithinTheCutoff` in `meter`; `TestRadio/relays-reboot-same-ports`.
`TestRestartedMetersSyncBeforeTheClose` now restarts the meters after the stored confirmation has ended.
