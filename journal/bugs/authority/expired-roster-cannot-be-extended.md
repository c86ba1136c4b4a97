# The totals between an expiry and the next epoch were lost

- **Found by** the model that tested rosters.
- **How it showed:** after an expiry, every proposal started a new epoch, so the totals in between had no way to be published.
- **Cause:** the authority amended only a roster that was still valid when the change took effect, and the center took no epoch that began in the past.
- **First fix:** with a new epoch the authority also signs an amendment that extends the previous roster. Meters refuse a key after 45 days, which is also the default validity, so that helped only with `--valid-days`.
- **Rejected:** a shorter default would lose the same totals, and a longer lifetime would expose more readings to a stolen key.
- **Fix:** the notice of three intervals exists because meters encrypt ahead. Without a roster they encrypt nothing, so an epoch may begin at the expiry, or 672 intervals ago.
  The authority signs such a *backfill* epoch before the new one, with the expired roster's members, scheme and limits, and the new epoch's keys. The two share their committee seed, so the operator gets no additional draw.
  The center takes it only together with the epoch that follows, so a file still has one deadline, on which the queue relies. Meters and fog nodes are unchanged.
- **Result on real processes:** with 48 meters, a roster that expired after 10 intervals of 3 s, a missed rotation and then a move, 22 of 22 `no_roster` totals were published, exact and complete. Before, none was.
- **Cost:** the keys' 45 days count from the backfill, so the new epoch is up to 15 days shorter, and meters set up two epochs at once. The archive keeps a neighborhood's superseded roster until its next signing, because the center may still hold it.
- **Later fixes:** [missed files](missed-file-prevents-backfill.md), [other changes](expired-roster-without-backfill.md), [dark meters](../roster-delivery/dark-meter-refuses-backfill.md) and [long expiries](renewal-after-long-expiry.md).
- **Tests:** `TestRenewalAfterTheDefaultValidityLeavesNoIntervalWithoutARoster`, which was an expected failure, `TestBackfillKeepsTheMembersFromBeforeAChange`, `TestBackfillFollowsAMissedFile` and
  `TestNewEpochExtendsAnExpiredRosterWithinTheLifetimeOfItsKeys` in `internal/authority`; `TestBackfillEpochPublishesTheTotalsAfterAnExpiry` in `internal/verify/simtest`.
