# The export to PostgreSQL

## Problem

An analyst had to write a feed reader, a table of 19 columns and the handling of restores. The feed also has only final outcomes, and a total below the floor is not final for 7 days.
A table of the feed therefore has no row for it, and `sum(total_wh) GROUP BY feeder` shows a storm as a light load.

## Exactly once

| Option | Verdict |
| --- | --- |
| A primary key, and a cursor that each batch overwrites | Right for crashes and for two exporters. But if the database fails over to a standby that lacks a commit, a running exporter writes a later cursor over the gap. |
| An advisory lock for one exporter | A paused holder stops the other, and a pooler breaks the lock. |
| A transaction that locks the cursor, and then runs `COPY` | A client that pauses during `COPY` keeps the lock, because its session is not idle. Rejected by reasoning, and not built. |
| **One statement that compares and replaces the cursor, and inserts arrays** | Chosen. The server has all input before it locks. `TestExportRefillsADatabaseThatLostCommits` covers the standby. |

Meter lists have their own table and cursor. So they can be granted separately, an export with `--included` fills in the past, and exporters with and without the flag can share a schema.

I first meant to redact passwords from errors. But in `postgres://u:12/ab@host` the parts of an unescaped password become the port and the database, which errors print.
Refusing a password in the argument removes that case, and keeps it out of the process list, as for the API token.

## Totals that the feed lacks

| Option | Verdict |
| --- | --- |
| Copy the directory, and let the views join it with the intervals | Each query needs an anti-join, and a center that is restored without a roster would make past gaps disappear. |
| Pending rows in `totals`, updated later | A row could change, and the table would no longer be the signed outcomes. |
| **A table `pending`, filled by an interval's first outcome** | Chosen. The views are a `UNION ALL`. It costs one read of the directory for each batch that reaches a new interval. |

Each sum of a view is null unless it is complete. The views have no partial sum at all, because a chart would plot it.

## Speed

The fleet needs 5.3 rows a second, so only a backlog matters. `BenchmarkBacklog` has the API server, the exporter and PostgreSQL on three cores of a busy machine. Three runs of a day's 460,800 outcomes:

| | Time | Of which the server executes statements | The rest |
| --- | --- | --- | --- |
| First copy | 22.6 to 26.2 s | 14.3 to 16.6 s | 8.3 to 9.6 s |
| Reading it again, as after a restore | 12.3 to 14.0 s | 9.5 to 11.0 s | 2.8 to 3.0 s |

The next batch is read while one is stored. By the profile, the rest is the directory, the encoding of the arrays, and the test store's scan for the feed's head.
The limit is the one backend, at about 30,000 rows a second with two indexes and the pending rows. Several connections would need several cursors, so I stopped there.
A year takes about 2.5 hours by extrapolation, and 1.3 hours after a restore, during which new outcomes wait, as in the file export.

## Files that pandas and DuckDB have saved

I exported eight data sets in three formats, with and without lists, and let both tools load each with default settings and save it in all three.
Of the 222 copies of the first run, about 115 failed `verify`, and one export did not load. The two reports were two instances of these causes:

| Cause | Change |
| --- | --- |
| Times become text or Unix milliseconds, integers `5.0` or text, the ID `42` a number, and an empty list the type null | JSON accepts any type that holds the value exactly. A Parquet column of another kind is decoded as JSON, which also replaced the code for Spark's timestamps. |
| DuckDB reads a time with a fraction of a second as text. The tests' times had none, so they missed the failure of each real export. | The same, and a fixture with a fraction |
| DuckDB refuses JSON Lines with a key that its first 20,480 rows lack, or with `+01:00` after only `Z`, as in London's March | A file's first row has each key, and `+00:00` for a local time |

My first version put every key into the first row. The previous release's `verify` then refused every such file, which a test of another feature noticed. The row now has only the keys of features
that a roster in the ledger asks for. A stored flag would also cover a feature that has since been turned off, but needs a new field in the ledger for a case that `sample_size=-1` solves.
The rolling upgrade now runs the previous `verify` on all three formats. Parquet had the same fault for the columns of supply statements.

What still fails changes a value, such as `0042` read as 42, or a list printed into CSV. The manual lists those cases.
