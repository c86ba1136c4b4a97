# A new leader took its stored reports for returning meters

**Found by** the model that fixed the deadlines, in a deterministic copy of `scenarios/links/nat.yaml` (K14). Two of 40 failovers added 7.2 s at five times real time.

**Cause.** Behind a NAT, a total that meets its floor late waits a retry period for the meters that are still returning. A new leader meets the floor as it loads the reports, just after it begins to lead.
The old leader's time of that event was inherited only after a gap of under 6 s.

**Fix.** The wait needs a report that has arrived from a meter. The time at which the floor was met is inherited after any gap.

**Cost.** None.

**Test.** `TestStoredReportsDoNotDelayTheSealBehindANAT` in `internal/fog/collection`.
