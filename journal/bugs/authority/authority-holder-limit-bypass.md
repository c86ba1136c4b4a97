# The authority signed the removal of 12 of 64 holders without an exception

- **Found by** the model that tested the guards.
- **How it showed:** six holders were retired, scheduled to return 38 days later, and six more were retired.
- **Cause:** the rule `holders` counted a holder among the final members as staying. The rule `retired` compared a removal with the time of signing, and not with the return.
- **Fix:** a key is retired if its removal precedes its return, and is then no established peer either. Each committee records the holders that have returned after a gap, and they still count as lost.
- **Cost:** one more field in the archive.
- **Test:** `TestHoldersThatAreScheduledToReturnCountAsLost` in `internal/authority`.
