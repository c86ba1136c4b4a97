# A meter that was dark during a move or a change of replicas stayed missing

**Found by** the model that tested rosters. A move and one rotation sufficed, or a change of substation and one replaced node.

**Cause.** The center forwarded only meters that a served epoch listed, and a fog node ignored every neighborhood that it did not serve.

**Fix.** A leader asks the center about an unlisted meter, at most every 3 s. If a stored roster has listed the key, the center searches the served ones for it.
A node without the neighborhood answers a manifest request with that neighborhood's route.

**Second fix.** If every node in the meter's route has been drained, the meter can reach nobody. That was first taken for the end, but the new leader has the meter's address from the center, and a route is signed.
So a leader sends the route to each silent meter that it has never heard, once per interval on an idle link. The meter takes it without a link key, but only while its own datagrams go unanswered.
Otherwise a stolen signing key of the center would reroute any meter without the key of a fog node.

**Third fix.** A redirect was signed with the center's latest key, which a meter that was dark during a rotation has never seen. The center now signs it with each of its keys, and the node sends them all.
And a new node at a former one's address dropped the meter's requests, whose tags are for the old key. It now answers a manifest request with a route notice, which passes a NAT as a reply.

**Fourth fix.** If no fog node listens at any address that the meter knows, and the meter is behind a NAT or at a new address, no datagram of either side reaches the other.
The meter now also knows three [rendezvous nodes](../../self-repair.md) in other failure domains. Only if those are gone too does it need a route file.

**Cost.** One search of all served rosters per former member and roster change. After any change of the route, one datagram per interval for each dead meter. Redirects and notices need new firmware.
A redirect is one datagram for each of the center's keys. Whoever knows a meter's public key can make a node send two notices a second.

**Test.** `TestMeterFindsAMoveAfterItsEpochIsDropped`, `TestFormerReplicaGivesAMeterItsRoute` and `TestMeterReturnsAfterAllItsFogNodesHaveStopped`, which fails without the second fix, in `internal/verify/simtest`.
`TestMeterBehindANATReturnsToNewNodesAtTheOldAddresses` there and `TestRedirectVerifiesUnderEachCenterKey` in `internal/center/service` fail without the third.
`TestMeterBehindANATReturnsAfterAllItsFogNodesHaveStopped` fails without the fourth.
