# A meter that was dark during a move or a change of replicas stayed missing

**Found by** the model that tested rosters. A move and one rotation sufficed, or a change of substation and one replaced node.

**Cause.** The center forwarded only meters that a served epoch listed, and a fog node ignored every neighborhood that it did not serve.

**Fix.** A leader asks the center about an unlisted meter, at most every 3 s. If a stored roster has listed the key, the center searches the served ones for it.
A node without the neighborhood answers a manifest request with that neighborhood's route.

**What failed.** If every node in the meter's route has been drained, no process has an address and a key that the meter knows, so it needs a route file.
A redirect under center keys that the meter has never seen does not verify either.

**Cost.** One search of all served rosters per former member and roster change. Redirects need new firmware.

**Test.** `TestMeterFindsAMoveAfterItsEpochIsDropped` and `TestFormerReplicaGivesAMeterItsRoute` in `internal/verify/simtest`.
`TestMeterReturnsAfterAllItsFogNodesHaveStopped` is expected to fail.
