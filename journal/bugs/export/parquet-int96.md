# `fogsum verify` refused a true export with Spark's timestamps

- **Found by** the model that tested the clients.
- **Symptom.** A Parquet file with INT96 timestamps, Spark's default, was refused. A file that a filter had left without rows gave "Seek: invalid offset".
- **Cause.** Package `parquet` converts an INT96 as an integer, which drops the day. It also cannot seek in an empty row group.
- **Fix.** The reader takes raw rows, and replaces each INT96 by its microseconds before the package converts them.
- **A failed attempt.** A second reader for the three timestamp columns passed the unit test. A file from PyArrow with `flavor='spark'` then made the first reader panic, on the null `settled_at` of a pending row.
- **Cost.** None measured.
- **Test.** `TestVerifyAcceptsAnINT96Timestamp`, which fails without the fix, and `TestVerifyAcceptsOnlyLosslessParquetColumns` in `internal/center/api/export`.
