# An epoch after an expiry kept a committee's keys beyond the rule `holders`

- **Found by** the model that tested the fixes of the authority, from the code.
- **How it showed:** holders that get a roster only after its expiry sign their unused keys again. The next epoch listed them for up to 45 more days. In process, 7 of them retired on day 53 without an exception.
- **Cause:** `planExtension` limits the new epoch to the keys' lifetime only within 15 days of their first listing. Nothing extended the first committee's protection.
- **Fix:** the archive stores each committee's epoch keys. A committee counts for the lifetime of every new epoch that lists one. Dropping those keys would not help: a meter signs the same one as its late key.
- **Cost:** 2 KB per committee in version 4 of the archive, and up to 45 more days of protection after such an epoch. An earlier archive gets the keys from the rosters that it still has.
- **Not affected,** by reading: `reuseUnappliedKey` keeps the key's lifetime, and serves only meters that leave.
- **Limit:** the authority does not see a late key, or an unused one that no roster lists again. Those are the [late erasure](../../../docs/threat-model.md) of a holder that is denied its roster.
- **Test:** all three cases of `TestHoldersCountWhileALaterEpochListsTheirUnusedKeys` in `internal/authority` fail without the fix.
