# Outstanding roster changes did not survive a rotation of the center's keys

- **Found by** the model that tested the operator's tools.
- **How it showed:** once it had signed for the new keys, the authority refused each earlier proposal as `outdated or mistyped`. A new neighborhood that was signed before the rotation was refused after `center revoke-keys`, and planning it again returned the same roster.
- **Cause:** a proposal embeds the deployment file, and the authority required its own latest keys there. It also judged only by time whether the center could still accept a signed roster.
- **Fix:** a proposal whose keys are a predecessor of the archive's gets the archive's, and the review says so. Unknown keys are still refused, and no epoch returns to earlier keys. An unapplied roster with revoked keys is abandoned like one that has missed its time. Adding an epoch after it would have left the revoked keys in use until then.
- **Cost:** the authority no longer refuses an operator's outdated deployment file. The archive stores that file encoded anew, in the same format.
- **Test:** `TestProposalsThatPredateTheCenterKeysGetThem` and `TestUnappliedRosterWithRevokedCenterKeysIsReplaced` in `internal/authority`. Both failed without the fix, and both cases now pass on real processes.
