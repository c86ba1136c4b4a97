# A restarted archive relied on a write whose fsync had failed

- **Found by** the model that tested the libraries, and the one that tested disks on a full thin volume.
- **Symptom.** The archive confirmed later changes. Once the pages had left the cache, a restore ended at the gap.
- **Cause.** The next process read the frame from the page cache, and a second fsync succeeded without writing it.
- **Fix.** At a start, a newest log file that does not end with a marker is written again as a new file, before it is read.
- **Rejected.** Truncating after the failure, which can fail too. Dropping the frame: its marker is not synced, so after a power cut it may be a confirmed change.
- **Cost.** Up to 16 MiB of writes at a start after a crash.
- **Tests.** `TestRestartWritesAFrameWithoutItsMarkerAgain`.
- `archive-gap-after-full-thin-volume` is the same bug, shown by a full thin volume.
