# A meter that was dark during a move or a change of replicas stayed missing

**Found by** the model that tested rosters. A move and one rotation sufficed, or a change of substation and one replaced node.

**Cause.** The center forwarded only meters that a served epoch listed, and a fog node ignored every neighborhood that it did not serve.

**Fix.** A leader asks the center about an unlisted meter, at most every 3 s. If a stored roster has listed the key, the center searches the served ones for it.
A node without the neighborhood answers a manifest request with that neighborhood's route.

**Second fix.** If every node in the meter's route has been drained, the meter can reach nobody. That was first taken for the end, but the new leader has the meter's address from the center, and a route is signed.
So a leader sends the route to each silent meter that it has never heard, once per interval on an idle link. The meter takes it without a link key, but only while its own datagrams go unanswered.
Otherwise a stolen signing key of the center would reroute any meter without the key of a fog node.

**What remains.** Behind a NAT, or at a new address, neither side can send the other a datagram, so the meter needs a route file. A route under center keys that the meter has never seen does not verify either.

**Cost.** One search of all served rosters per former member and roster change. After any change of the route, one datagram per interval for each dead meter. Redirects and notices need new firmware.

**Test.** `TestMeterFindsAMoveAfterItsEpochIsDropped`, `TestFormerReplicaGivesAMeterItsRoute` and `TestMeterReturnsAfterAllItsFogNodesHaveStopped`, which fails without the second fix, in `internal/verify/simtest`.
`TestMeterBehindANATReturnsAfterAllItsFogNodesHaveStopped` is expected to fail.
