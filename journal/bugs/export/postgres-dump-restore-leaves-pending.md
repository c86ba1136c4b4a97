# A restore from a dump left published totals pending

- **Found by** the model that tested reporting.
- **Symptom.** After `dropdb`, `createdb` and `pg_restore` under the service, totals had both a published and a pending row, and their sums stayed null.
- **Cause.** The export exited on the missing database, restarted, and created the tables. `pg_restore` could then load only `pending`.
- **Fix.** A running export now outlasts a missing database, table, row or primary key, and leaves missing tables to the restore for 5 minutes. Each insert names its primary key, which `pg_restore` builds after the data, so none runs before that. In case an export starts in between, each one deletes the pending rows that `totals` has. Views that ignore such rows would have needed a migration, and a join in every query.
- **Cost.** One statement at each start and every 20 s of activity, with an index lookup for each pending row. A dropped schema returns after 5 minutes.
- **Test.** `TestRunningExportWaitsForARestoreFromADump`.
