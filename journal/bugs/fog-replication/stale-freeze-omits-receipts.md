# A report got a receipt after its total had been proposed without it

**Found by** the model that tested receipts. A freeze sent at the start of a center outage was committed after it, without a meter that had a receipt from meanwhile.

**Cause.** The leader gave receipts until it saw the freeze committed, although a failed exchange may still be applied.

**Fix.** From the seal on, the leader answers `pending`.

**Cost.** A meter whose report is in the proposal also gets `pending` if it retries after the seal.

**Test.** `TestReportOutsideAProposedSetGetsNoReceipt` in `internal/fog/node`.
