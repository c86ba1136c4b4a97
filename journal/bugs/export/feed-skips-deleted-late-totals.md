# The feed silently skipped deleted late totals

- **Found by** the model that tested the clients.
- **Symptom.** An export that was stopped for a while lacked 24 published totals, and logged nothing.
- **Cause.** A late total is deleted with its interval, long before its feed entry. The feed dropped such an entry, and only the deletion of entries expired a cursor.
- **Fix.** Such an entry expires the cursor too. A reader without a cursor must still pass it, so its cursors carry the retention at which it began, until it reaches the head. Keeping each day until its last outcome has aged would have held data for a week beyond `--keep-totals`.
- **Cost.** Cluster version 6, for the second form of cursor. An export whose cursor expires reads the feed again. With a retention near 7 days, that can happen to one that is only seconds behind.
- **Test.** `TestDeletedLateTotalExpiresOnlyTheCursorsThatWouldMissIt`.
