# The memory of an exporting center node rose (K19)

- **Found by** the model that tested the center in a soak.
- **How it showed:** resident memory rose from 106 to 582 MB, and was [still rising](../../cutoff-burst.md). Under 15 exports at once it rose by about 1 MB a second, and fell back every 4 minutes, with peaks of 912, 919 and 918 MB.
- **Cause:** 4 minutes were one Parquet export with meter lists. Its writer keeps about 30 KB for each row group until the footer, and a row group had only 509 rows. For a month of the fleet that computes to 840 MB.
- **Fix:** row groups grow with the file, up to 4 MiB. The first ones stay small, because the client asks a second node if the response has not begun after 500 ms.

| Writer, with 500 IDs in a row | Growth of the heap for 100,000 rows |
| --- | --- |
| Before | 6.3 MB |
| Larger row groups, and no page bounds for the lists | 1.6 MB. The library then writes a column index with empty bounds, which `verify` caught. |
| Larger row groups, and pages of 256 KiB | 0.9 MB. But each Zstandard encoder then takes 16 MB: the node held 850 MB, and `TestExportsStreamInBoundedMemory` failed. |
| **Larger row groups** | 1.9 MB |

- **Second fix:** the same load still peaked at 747 MB, against the manual's 600. The block cache, which is on the Go heap in a static build, took twice its size in resident memory. It now has 32 MiB.

| Block cache (one run each, at the same time on 3 cores) | Peak | Exported in 520 s | Median query of 13,001 rows |
| --- | --- | --- | --- |
| 128 MiB | 756 MB | 11,115 MB | 320 ms |
| **32 MiB** | 558 MB | 11,103 MB | 316 ms |

- **Cost:** up to 4 MiB of buffers for each export. Repeated queries of 32 to 128 MiB now decompress their blocks again, which was not measured. The page index of a running export still grows by 2 MB for 100,000 rows.
- **Test:** `TestLongParquetExportHasFewRowGroups` in `internal/center/api/export`. `TestScanOfALongHistoryCachesAtMost32MiB` in `internal/center/consensus` scans 128 MiB, of which 32 MiB stay cached, and all 128 without the second fix.
  Resident memory depends on the garbage collector's timing, so no deterministic test holds the peak itself. Its load is `CGO_ENABLED=0 go run ./internal/center/centerbench -neighborhoods 120 -history 13000 -bursts 1 -faults=false -processors 4 -exports 520s`.
