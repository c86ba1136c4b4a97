# `roster rotate --all` delayed a neighborhood without saying so

- **Found by** the model that tested the operator's tools, as a lead.
- **How it showed:** one neighborhood rotated 40 days after `--from`, at its scheduled change. The command printed only the earliest time of the proposal.
- **Cause:** the delay is intended. An earlier epoch would cancel the scheduled change, which a rotation by name refuses, and one neighborhood must not block the fleet. New center keys sign its outcomes from the application on, so `center revoke-keys` does not wait. The planner just did not report the delay.
- **Fix:** it names each such neighborhood, its time, and the command that rotates it earlier.
- **Not done:** an immediate epoch that carries the scheduled change. A merge, a closure or a change of over 5% needs an epoch of its own, whose keys the meters do not have yet.
- **Test:** `TestRotationOfAllNamesANeighborhoodThatItDelays` in `internal/authority` failed without the fix.
