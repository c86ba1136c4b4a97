# No command extended an expired roster

- **Found by** the model that tested rosters.
- **How it showed:** after an expiry, every proposal started a new epoch, so the totals in between had no way to be published.
- **Cause:** the authority amended only a roster that was still valid when the change took effect.
- **Fix:** with a new epoch it also signs an amendment that extends the previous roster up to that epoch.
- **Cost:** meters refuse a key after 45 days, so a roster with the default validity cannot be extended. A shorter default would lose the same totals, and a longer lifetime would expose more readings to a stolen key. An epoch that replaces abandoned rosters, or a reset, extends nothing.
- **Test:** `TestNewEpochExtendsAnExpiredRosterWithinTheLifetimeOfItsKeys` in `internal/authority`.
