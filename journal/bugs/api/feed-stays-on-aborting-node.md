# The feed never left a node whose response bodies failed

**Found by** the model that tested clients. An export had 0 of 100 rows after 40 s, beside two healthy nodes.

**Cause.** A node became the preferred one with its header.

**Fix.** An error in a body makes the next node the preferred one.

**Cost.** None.

**Test.** `TestNodeThatAbortsABodyIsNoLongerPreferred` in `internal/platform/failover`.
