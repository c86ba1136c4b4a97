# The announcements of restarted relays collapsed a collection

**Found by** the model that traced `relays-reboot` (K8). After a restart of 1,000 relays just before the close, half at new ports, totals lacked 25 to 38 meters or took over 180 s.

**Cause.** 500 announcements, each with its ack, collided with the bundles that the fog was fetching. Nearly none was needed then: a relay's parent delivers its report.

**Fix.** Such a relay announces after the deadline. One that the total may need still announces during it: a head with reports, a holder, now within the cutoff, and a meter whose report is not in its bundle.
`relays-reboot` passes 38 of 48 totals (24 seeds), and 69% before. Only restarts 32 to 42 s after the close still failed, for [another reason](../meter/restart-erases-bundles.md).

**Cost.** The final ack of such a relay waits for its announcement, in the first three quarters of the idle period. If its parent loses the report after the handoff's ack, the fog cannot ask for it.

**Test.** `TestAnnouncementsOfRestartedRelaysCostNoTotalItsMeters` in `internal/verify/simtest`. Without the fix, all six totals took over 180 s.
