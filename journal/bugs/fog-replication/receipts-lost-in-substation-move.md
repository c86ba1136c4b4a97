# A change of a neighborhood's replicas deleted receipted reports

**Found by** the model that tested histories. After `neighborhood update --substation` during a collection, a meter got a receipt, went dark, and was missing from the total.

**Cause.** The removed replicas were a majority of the old list, and gave receipts until their next poll of the center. They then deleted the records.
The new leader merged only the new list.

**Fix.** The ledger records a neighborhood's former replicas at every change of its replicas, until the intervals up to the one after the change are settled. They keep their records
for that long, also across a restart, and every leader merges them before it seals. Its first envelope makes a former replica poll the center, and ends its receipts even if the center does not answer.

**Rejected.** Letting removed replicas push their records needs no change of the ledger, but the new leader could neither wait for them nor tell them from any other fog node.
Confirming each receipt with the center would end receipts during its outages.

**Cost.** New fields in the ledger's `Group` and in `Assignment`. A flag in the change's log entry enables them, so older logs replay to the same state.
A dead former replica delays seals by 1.5 s and 12 round trips to the center, counted from when a node learns of it. A former replica that reaches no leader is not merged. One that lacks only the center [is](../roster-delivery/move-while-cut-from-center.md).
During an outage of the center, envelopes from an unassigned node stop a leader's receipts.

**Test.** `TestReceiptedReportSurvivesTheReplacementOfItsReplicas` in `internal/verify/simtest`, and `TestLeaderThatMayHaveBeenRemovedGivesNoReceiptWithoutTheCenter` in `internal/fog/node`.
