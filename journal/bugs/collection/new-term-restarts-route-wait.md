# After a repair, a new leader delayed a total by half an interval

- **Found by** the model that studied the causes of the late totals.
- **How it showed:** within 12 intervals of the replacement of all replicas, a total with a dead meter took 468 to 578 s after a restart of the leader, in virtual time.
- **Cause:** a meter's first contact is recorded for each term, and the leader took each for a meter that had just found the route.
- **Fix:** a total that is not late ignores first contacts up to the term's first deadline.
- **Considered:** applying the rule to late totals too, or using the arrival of reports. In that study each variant omitted live meters in one of 52 runs.
- **Cost:** none was measured. The same totals take 45 to 90 s.
- **Test:** `TestNewLeaderAfterARepairDoesNotWaitForMetersThatKnowTheRoute` in `simtest`.
