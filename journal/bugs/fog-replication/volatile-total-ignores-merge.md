# A total beyond the memory cap ignored the reports of other replicas

**Found by** the model that tested the fog, by reading the code. A test then sealed 19 of 20 reports.

**Cause.** A total that had become volatile read only its own table, while a merge wrote to the store.

**Fix.** Once the store has the total's table, the volatile reports move there.

**Cost.** None: the table has its full size from its first report.

**Test.** `TestVolatileTotalIncludesTheReportsOfAFollower` in `internal/fog/node`.
