# The upgrade from format 1 could publish a total without an acked reading

**Found by** a reading of journal/ledger-migration.md (K24).

**Cause.** Format 1 acked a report before the outcome, and blocked its interval while the replicas that had it were unreachable. The conversion dropped that doubt.

**Fix.** An interval that was in doubt is frozen only with every enrolled meter, so no acked reading can be missing.

**Cost.** Such a total expires if a meter stays missing.

**Test.** `TestMigrationPublishesAnIntervalInDoubtOnlyWithEveryMeter` in `internal/center/ledger`.
