# A day file that was moved while a killed export restarted lost rows, or was repeated

- **Found by** the model that tested [the fix for a killed export](killed-export-then-move.md). The last release has the first two too.

| How it showed | Cause | Fix |
| --- | --- | --- |
| 4 of 31 rows were in no file. | The export renamed a copy over the file. `mv` to another disk read the old one, and unlinked the new one. | After a kill, it truncates the file and appends the interrupted batch again. A size that the index has counts as synced. |
| 37 of 39 rows were repeated. | That rename created a moved file again. | The copy, which a failed fsync or NUL bytes still need, is dropped if the file has moved, or has grown because it is being put back. Each append checks that too. |
| Each start failed on a full disk. | The link held the moved file's space until the index was written. | Without space, the link is removed first [if that frees any](full-disk-drops-export-link.md). |

- **Rejected:** only an fsync in place. The kill may have hidden a failed one, after which [only new blocks are written](../../continuous-export.md#a-failed-fsync). That truncation frees the old blocks is reasoned, and was not tried on a failing device.
- **Cost:** a second crash between the truncation and the write leaves that batch to be fetched again. A restart no longer copies gigabytes.
- **Limit:** a move to another disk loses a row that is appended between its last read and its unlink. The export cannot see that, so the manual says to stop it if the file can still get rows. The same holds for a return of a file that stalls for the whole copy.
  This is no known issue, because the promise covers crashes, failed fsyncs, failovers and restores. The row is durable in its day's file until `mv` deletes that file, as with any log that is being written.
- **Test:** `TestRestartAfterAKillReplacesNoDayFile` and `TestCopyDoesNotRecreateAMovedFile` in `internal/center/api/export`, which fail without the fix. The full disk needs a mount, so only the variant `full` of the script covers it.
  Its variant `rename` waited for the copy, and now also accepts the index's temporary file. It still shows the bug on the earlier program.
