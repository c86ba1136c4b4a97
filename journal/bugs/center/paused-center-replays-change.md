# A paused center node applied an abandoned change, and revived a revoked token

- **Found by** the model that tested the center's fixes. The last release has it too.
- **Symptom.** A node was paused with an unread `token create`, which then succeeded on another. After `token revoke` it resumed, and the token worked again.
- **Cause.** The node read the expected change count itself, when it began to serve the request. The compare-and-swap thus covered no delay before that.
- **Fix.** Before each attempt, the client fetches the count with `GetRevision`, and sends it. `ApplyParts` does that for every command. Adding and removing a center node had the same flaw, and now send the membership's index.
  The other writes need nothing: an import replaces no outcome, and `ConfirmBackup` sets a metric.
- **Rejected.** A deadline in the request would depend on the operator's clock.
- **Cost.** One more round trip for each change, and a new method of the Admin service, which an earlier center lacks.
- **Test.** `TestDelayedChangeDoesNotReviveARevokedToken` and `TestDelayedMembershipChangeUndoesNoLaterOne` in `internal/center`, which fail without the fix.
