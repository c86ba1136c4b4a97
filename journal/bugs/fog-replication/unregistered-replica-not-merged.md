# A replica that restarted without the center was not merged

**Found by** the model that fixed [the move of replicas that lack the center](../roster-delivery/move-while-cut-from-center.md), by reading its own change. In the simulation, the two replicas with a receipted report
were removed and restarted during such a partition. The meter was dark, and the total lacked it. A current replica had the same fault: a single survivor sealed without its records.

**Cause.** A node has its incarnation, its peers and the keys for replica certificates from the center. Until it was registered, it dropped every envelope.

**Fix.** Once the center counts as unreachable, an unregistered node answers the `Sync` of any certified leader, under a provisional incarnation that it takes from its clock.
Its peers merge its records, and use it for nothing else: it gets no `Append`, is no gateway, and counts toward no majority. A provisional incarnation never replaces a live registered one,
and the registered ones keep their order across it. A collecting leader calls a disconnected former replica with each heartbeat, because that one cannot call first.

**Wrong guess.** The deployment file was to supply the signing keys, but a rotation does not update it on fog nodes. The log now holds the keys that the file lacks.

**Rejected.** Storing the incarnation and the assignment lets a node with an old disk act on both, and its sequence numbers would start again under the same incarnation.

**Cost.** One more kind of record in the fog log. Without an assignment, a node cannot tell that a certificate is obsolete, so a former leader of a neighborhood can fetch its ciphertexts during the partition.

**Tests.** In `internal/verify/simtest`, `TestReceiptedReportSurvivesTheReplacementOfItsReplicas/former_replicas_restart_without_the_center` and `TestReceiptedReportOfAnUnregisteredFollowerIsMerged`
failed for 6 of 6 seeds without the fix. The guards have `TestUnregisteredNodeAnswersOnlyACertifiedLeader` and `TestProvisionalIncarnationNeverReplacesALiveRegisteredOne`.
