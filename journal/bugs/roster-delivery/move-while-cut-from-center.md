# Removed replicas that were cut off from the center were not merged

**Found by** the model that fixed [the loss of receipts in a move](../fog-replication/receipts-lost-in-substation-move.md), by reading the code. It then showed on real processes:
`neighborhood update --substation` replaced the only two replicas with a receipted report while they could not reach the center. The meter was dark, and the total lacked it.

**Cause.** A fog node had its peers and their addresses from the center alone. It dropped the new leader's envelopes, so the leader took it for dead.

**Fix.** The center gives each replica a signed certificate for each neighborhood: its node, its address, the config version and, for the leader, the fence. A node sends them to each peer that it does not hear.
The receiver makes it a peer if a certificate is newer than its own assignment, and answers a `Sync` whose fence is certified. The same run then included the report 3 of 3 times.

The key is that of the oldest unsettled roster, so a rotation during the partition does not matter.

**Rejected.** Answering any fog node while the center is unreachable needs no signature, but gives every node the records of every neighborhood, and leaves [invented fences](../fog-replication/follower-fence-stall.md).
A certificate without the config version would let a removed leader regain its peers, and keep using airtime.

**Wrong guess.** The first test passed without the fix: the one replica that stayed had copied the report from the old leader. The test now separates those two as well.

**Cost.** New fields in `Assignment`, `Envelope` and `Sync`: about 100 bytes and one signature for each neighborhood in an assignment.
A node that restarts during the partition needed [another fix](../fog-replication/unregistered-replica-not-merged.md).

**Test.** `TestReceiptedReportSurvivesTheReplacementOfItsReplicas/former_replicas_lack_the_center` in `internal/verify/simtest` failed for 4 of 4 seeds without the fix.
`TestUnknownNodeBecomesAPeerOnlyWithANewerCertificate` is in `internal/fog/node`.
