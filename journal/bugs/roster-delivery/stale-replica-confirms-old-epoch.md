# A fog node without the center confirmed a replaced epoch

**Found by** the models that tested histories and rosters (also as `k2-outage-over-notice`). If a new epoch began during a backhaul outage, every total from then until its end was lost.

**Cause.** A node without the center kept sending its manifest, generation and report requests. Each confirmed the old epoch for another interval, and a meter encrypts a reading once.

**Fix.** A node's horizon is the first interval that the center may have changed since its last response. For later intervals it withholds the manifest, masks the generation with 0x80,
and requests no report. Meters keep those readings unencrypted. Earlier firmware takes the mask for a change, and tries to sync.

**What failed.** Retrying the sync with the usual backoff took up to 5.6 times the calm traffic. A meter now asks about once per interval.

**Cost.** Readings from the second or third interval of a center outage on have no receipt, so a meter that is destroyed meanwhile loses them. No sync completes during the outage.
Behind a NAT the backlog arrives with the next reading: 294 s after the outage in `TestOutageOfTheCenterAtMostDoublesTheTraffic`, whose traffic is 1.5 times the calm one.

**Test.** `TestBackhaulOutageOverTheNoticeOfAnEpochLosesNoTotal` in `internal/verify/simtest`.
