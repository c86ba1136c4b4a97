# A line without `outage_s` passed from a mean of 40 W (K22)

**Found by** the models that wrote the threat model. 18 s of supply reach that mean, so a blackout could isolate a home.

**Cause.** The field was optional, for sources of an earlier release.

**Fix.** It is required, and the 40 W rule is deleted.

**Cost.** Sources must add the field. The changelog has the step.

**Test.** The attack `blackout_with_lines` and the mutation `stated-outage` in `internal/verify/privacytest`.
