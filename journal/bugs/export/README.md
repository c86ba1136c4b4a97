# Bugs: exports and `verify`

| Entry | Bug |
| --- | --- |
| [export-exits-after-rewind](export-exits-after-rewind.md) | The export exited if the center stopped while it repaired a file |
| [export-exits-on-new-urls](export-exits-on-new-urls.md) | The export exited when its configuration listed other center nodes |
| [export-rewrites-moved-days](export-rewrites-moved-days.md) | The export wrote the day files that were moved away again |
| [export-short-day-file-gap](export-short-day-file-gap.md) | The export left a gap in a day file that was shorter than its synced size |
| [export-spins-on-disk-error](export-spins-on-disk-error.md) | With a full disk the export retried without delay |
| [exporting-node-memory](exporting-node-memory.md) | The memory of an exporting center node rose (K19) |
| [full-disk-drops-export-link](full-disk-drops-export-link.md) | A start on a full disk made a killed export repeat its batch |
| [full-disk-then-move](full-disk-then-move.md) | The export repeated rows if its full disk was freed by moving the day file away |
| [killed-export-then-move](killed-export-then-move.md) | The export repeated rows if it was killed and its day file was then moved away |
| [move-during-export-recovery](move-during-export-recovery.md) | A day file that was moved while a killed export restarted lost rows, or was repeated |
| [open-file-drops-export-link](open-file-drops-export-link.md) | On a full disk, the export dropped the link of a file that a reader had open |
| [overwritten-day-file-loses-rows](overwritten-day-file-loses-rows.md) | A day file that was put back over a newer one lost the newer one's rows |
| [parquet-int96](parquet-int96.md) | `fogsum verify` refused a true export with Spark's timestamps |
| [put-back-file-truncated](put-back-file-truncated.md) | The export truncated a day file that was put back after a crash |
| [put-back-repeats-late-rows](put-back-repeats-late-rows.md) | Putting a day file back repeated late rows that had been moved away |
| [slow-export-stale-feeder](slow-export-stale-feeder.md) | A slow export wrote a final row with an old feeder |
| [truncated-export-looks-complete](truncated-export-looks-complete.md) | An HTTP/1.0 client took a cut-off export for a whole one |
| [upgraded-export-repeats-moved-days](upgraded-export-repeats-moved-days.md) | After an upgrade, deleting the cursor exported moved days again |
| [verify-accepts-altered-fields](verify-accepts-altered-fields.md) | `fogsum verify` accepted an altered `final`, `coverage_percent` or key |
| [verify-accepts-altered-parquet](verify-accepts-altered-parquet.md) | `fogsum verify` accepted a Parquet file in which other readers saw altered totals |
| [verify-accepts-scaled-total](verify-accepts-scaled-total.md) | `verify` accepted totals that other programs read 1,000 times too small |
| [verify-ignores-parquet-indexes](verify-ignores-parquet-indexes.md) | `fogsum verify` accepted forged page indexes and Bloom filters |
| [verify-refuses-converted-exports](verify-refuses-converted-exports.md) | `fogsum verify` refused true exports that DuckDB had rewritten |
| [verify-refuses-empty-parquet-pages](verify-refuses-empty-parquet-pages.md) | `fogsum verify` refused true Parquet files with empty pages |
| [verify-repeat-across-files](verify-repeat-across-files.md) | `verify` accepts two files with the same rows |
| [verify-row-inside-note](verify-row-inside-note.md) | `fogsum verify` accepted a forged row inside a CSV note |
| [verify-skips-rows-above-header](verify-skips-rows-above-header.md) | `fogsum verify` accepted a CSV file whose altered rows lay above the header |
| [verify-trusts-parquet-statistics](verify-trusts-parquet-statistics.md) | `fogsum verify` accepted a Parquet file whose statistics were altered |
| [feed-skips-deleted-late-totals](feed-skips-deleted-late-totals.md) | The feed silently skipped deleted late totals |
| [postgres-dump-restore-leaves-pending](postgres-dump-restore-leaves-pending.md) | A restore from a dump left published totals pending |
| [postgres-failover-ends-export](postgres-failover-ends-export.md) | The export exited during a failover |
| [postgres-full-disk-hides-stall](postgres-full-disk-hides-stall.md) | The export counted as current while it could store nothing |
| [postgres-ignores-libpq-settings](postgres-ignores-libpq-settings.md) | The export ignored restrictions of libpq |
| [postgres-libpq-parameters-refused](postgres-libpq-parameters-refused.md) | The export refused connection strings that psql accepts |
| [postgres-pooler-blocks-restart](postgres-pooler-blocks-restart.md) | Behind a transaction pooler, the export started only once |
| [postgres-retention-shows-partial-sum](postgres-retention-shows-partial-sum.md) | A deletion during the first copy made partial sums complete |
| [retention-ends-file-export](retention-ends-file-export.md) | A deletion ended a running file export |
| [settled-at-has-several-formats](settled-at-has-several-formats.md) | `settled_at` had several formats in one column |
| [table-columns-shift](table-columns-shift.md) | A long table put values under the wrong headings |
| [verify-refuses-pandas-power-factor](verify-refuses-pandas-power-factor.md) | `verify` refused power factors that pandas had loaded |
| [verify-refuses-postgres-apostrophe](verify-refuses-postgres-apostrophe.md) | `verify` refused a copy from PostgreSQL if an ID began with an apostrophe |
