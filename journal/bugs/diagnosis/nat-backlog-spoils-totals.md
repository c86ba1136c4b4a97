# Behind a NAT, one faulty meter spoiled every total of a center outage

**Found by** the model that tested the fixes of the diagnosis. The fog lost the center for three intervals while one meter damaged every report, and all three totals were finally `undecodable`. Without a NAT, [one is](../meter/faulty-meter-spoils-backlog.md).

**Cause.** The totals are sealed during the outage. When the center returns, the newest is frozen, and its recovery stalls until the holders next send.
`isWorthWaiting` waits for a stalled total for one interval from the waiting total's seal, which has passed. So the others are frozen before any decryption has shown the fault.

**Fix.** Also waiting for one interval from the freeze of the stalled total leaves one lost total in the test below. The leader cannot know of the fault beforehand, so that changes the timing of a backlog without a faulty meter too:
in one simulated outage, the totals were between 5.2 s earlier and 0.1 s later. On real processes, one run with it lost one backlog total and one current total, which is untraced, so the script that found this still fails. The second loss may be `current-total-joins-undecrypted-one`.

**Test.** `TestFaultyMeterBehindANATCostsOneTotalOfACenterOutage` in `internal/verify/simtest` loses three totals without the fix.
