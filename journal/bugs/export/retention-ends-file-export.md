# A deletion ended a running file export

- **Found by** the model that tested answers and exports.
- **Symptom.** It exited with "is not from this batch of the feed".
- **Cause.** `GetIncluded` read a batch again, and the retention had deleted one of its rows in between.
- **Fix.** The feed, or else `GetIncluded`, reports `cursor_expired`, on which the exports warn and read the feed again.
- **Cost.** A batch keeps the keys of its rows.
- **Test.** `TestDeletedLateTotalExpiresOnlyTheCursorsThatWouldMissIt`.
