# A restore that lacked a move made its replicas delete receipted reports

- **Found by** the model that checked a record of requests against the promises.
- **Symptom.** Three substitutes gave a meter a receipt, the center was restored from before their move, and the total lacked that meter.
- **Cause.** The restored ledger listed them neither as replicas nor as former ones, so they deleted the neighborhood's records.
- **Fix.** For 7 days after a restore, assignments tell fog nodes to keep unassigned records. A node also sends its replica certificates when it registers again, and the center records it as a former replica. Keeping the records alone passes only if the same nodes get the mesh again.
- **Rejected.** A list of neighborhoods without certificates would let one malicious fog node delay every total, because a leader waits for its former replicas.
- **Limit.** The second part needs cluster version 6, and a node that has not restarted since its last assignment, because the certificates are in memory. Otherwise the reports count only if that node becomes a replica again.
- **Cost.** Three fields. In the week after a restore, a fog node keeps the unsettled records of neighborhoods that it loses.
- **Tests.** `TestReceiptedReportSurvivesARestoreThatLacksItsReplicas`, in which the home replicas seal.
