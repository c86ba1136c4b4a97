# The rule `holders` released a committee whose keys a later epoch kept

- **Found by** `TestRandomProposalsKeepThePrivacyLimits`, which the model that fixed the authority wrote because testers had found two such holes and no test had.
- **How it showed:** an epoch was valid for 10 days, and a reset without uploads listed its keys again. On day 18 the authority signed the retirement of 7 of the first committee's holders without an exception. They still had those keys, and no limit applied to that committee.
- **Cause:** the rule counted from the roster's expiry. A reset, a cancellation, a replaced rotation and the epoch after an allegedly missed file all list earlier keys. The [earlier fix](backfill-holders-outlast-rule.md) covered only backfills.
- **Fix:** every committee counts for 45 days from its epoch's start, and 7 more. A meter that has installed the epoch refuses any roster that uses its key for longer. [One that has not](replacement-outlasts-holder-rule.md) needed another fix.
- **Rejected:** extending a committee's time whenever its keys are listed again. A removal can be signed first, so every later roster would have to be checked against the earlier removals.
- **Cost:** after a roster of under 45 days, the rule holds longer by the difference. A routine rotation is unaffected.
- **Test:** `TestHoldersCountWhileALaterEpochCanShareTheirKeys` in `internal/authority` failed without the fix.

## The random test

An operator retires, swaps, moves and returns holders of recent committees, and rotates, renews, resets, closes and cancels. It edits times and validities, withholds uploads, and misses files. Every fourth seed instead makes small changes and renames that precede each other.
The authority grants only `move`, `draws` and `gap`. After each signature an oracle, which sees only the signed rosters, checks the holders that leave with their keys, the newcomers' seats, closures, size, peers, returns and double enrollments.
It has no merges, which need the exception `closure`, and compares peers only with the first roster.

Its first version picked its target among all epochs, and missed this bug in 200 seeds. It also demanded that no key be listed over more than 45 days, which `stale-key` allows for an unapplied roster and the meter enforces.
