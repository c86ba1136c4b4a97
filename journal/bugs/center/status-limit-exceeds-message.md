# In a wide outage, `status` failed with "no center node answers"

- **Found by** the model that tested the stated limits.
- **How it showed:** with 460 dark neighborhoods, `status --limit 460` needed a message of 18 MB.
- **Cause:** the command asked for all findings, with their meters, in one message.
- **Fix:** it asks each node for the first page, and the chosen node for the others.
- **Cost:** each further page of 4 MiB is a new computation of the status, so a finding that changes meanwhile can be missing or repeated.
- **Test:** `TestStatusHasFindingsThatExceedOneMessage` in `internal/operator/admin`.
