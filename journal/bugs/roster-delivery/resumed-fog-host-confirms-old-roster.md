# A resumed fog host confirmed an outdated roster

**Found by** the model that tested the fixes, by reading the code.

**Cause.** The horizon was measured on the monotonic clock, which stops while a host is suspended.

**Fix.** Before it serves a manifest, a node adds any forward step of its wall clock since the center's last response.

**Cost.** After such a step, manifests are withheld until the next response.

**Test.** `TestResumedHostWithholdsTheManifestUntilTheCenterResponds` in `internal/fog/node`.
