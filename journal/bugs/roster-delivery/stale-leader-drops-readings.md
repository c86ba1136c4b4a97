# A leader that had missed a reset made meters drop their readings

**Found by** the model that tested the core, by reading the code. It was then shown in simulated time. On real processes, the script of this name lost readings in 6 of 8 variants before the fix, and in none after it.
Two replicas lost the center and the third, and missed the reset that revoked a scheduled epoch. The meters got the reset from the third, and then reached only those two. Most dropped a reading, and its total was lost.

**Cause.** A leader answered `wrong_epoch`, which is final, whenever its config matched its last assignment, however old that was.

**Fix.** It answers `pending` unless the center is reachable and has confirmed the config within one poll period. That also covers a leader that resumes after a pause.
A roster that the center has stored since that last poll is still unknown to it.

**Refuted.** The extension of an expired roster does not trigger it, because a leader ignores the expiry when it accepts a report.

**Cost.** During a center outage, a meter keeps and retries a report under a wrong epoch. The ack's generation still starts its sync.

**Tests.** `TestLeaderThatHasMissedAResetCostsNoReading` in `internal/verify/simtest` and `TestWrongEpochNeedsARecentResponseOfTheCenter` in `internal/fog/node` fail without the fix, the first for 12 of 12 seeds without a NAT and for none behind one.
