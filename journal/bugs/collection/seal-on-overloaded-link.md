# A total was sealed while an overloaded link was still delivering its reports

**Found by** the radio cases `channel-reboot` and `congested-cell-new-limit` (K8), whose final totals lacked up to 8% of their live meters.

**Cause.** A total that met its floor was sealed at the last moment for the deadline, whatever the link was doing. In `channel-reboot`, 13 reports per second were still arriving.

**Fix.** If the 8 ticks before that moment have brought 2% of a total's reports, and at least 8, on a link that has been congested, the total becomes late. It is then sealed when its missing meters are silent.
The rule holds only behind a NAT, or if several meters have moved since the close. Without that condition, with which the figures below were not measured again, it made three healthy neighborhoods late in `TestDiagnosis/keys-100kbps`.
Dark meters alone bring no reports, so a storm does not cause that: `channel`, `congested-cell`, `multihop-150`, `multihop-300` and `relays-50` passed every total of 2 to 40 seeds.

| Case, seeds from 510000 | Live meters included | Totals that lack over 0.5% | Late totals | Slowest |
| --- | --- | --- | --- | --- |
| `channel-reboot`, before | 99.08% | 31 of 96 | 0 | 120 s |
| Now | 99.82% | 14 of 96 | 19 | 176 s |
| `congested-cell-new-limit`, before | 96.57% | 47 of 48 | 0 | 118 s |
| Now | 99.91% | 1 of 36 | 36 | 221 s |

**Cost.** Those late totals. No more totals pass than before: an omission for ever has become a delay.

**What the links could carry.** After a restart at 50 s, the channel has 615 reports left, which take 22 s at 28 per second. About 680 moved meters whose reports the fog has announce too, which takes 24 s. The seal is 40 s away.
Without the acks of those announcements, 53 of 72 totals passed instead of 48, but more lacked meters, so that was not kept.
The cell needs about 10 Mbit for its reports and acks, and carries 19 Mbit in 100 s. Its lateness is therefore our own: the schedule from key setup fits a faster link, and behind a NAT only a lost attempt slows a meter. That is still open.

**Test.** `TestOverloadedLinkDelaysATotalInsteadOfLeavingOutMeters` in `internal/verify/simtest`. Without the fix, its totals lacked up to 32 of 500 meters.
