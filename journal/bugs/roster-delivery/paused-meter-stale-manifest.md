# A paused meter took a stale manifest as current, and lost its readings since a rotation

**Found by** the model that checked histories. It stopped a meter between a manifest request and the reply, and applied a rotation. All 8 totals from the rotation to the resumption stayed withheld. The fourth release has the bug too.

**Cause.** A manifest confirmed the roster as of the time at which the meter read it. Its nonce only shows that it is newer than the first request.

**Fix.** A manifest counts from the first request with its nonce, and a retry draws a new nonce once that would no longer confirm the open interval. The [fog's time](../clocks/mislabelled-reading.md) had the same fault, so a late reply is ignored.

**Cost.** None for a reply in the interval of its request. A later one confirms one interval less.

**Tests.** `TestDelayedManifestConfirmsNoLaterInterval` and `TestDelayedFogTimeDropsNoReading` in `meter` fail without the fix.
