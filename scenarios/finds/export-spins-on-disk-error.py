#!/usr/bin/env python3
"""With a full disk, the export retries without delay, and a move then repeats rows. In the control it has room."""

import time

from harness import exports
from harness.script import IS_CONTROL, run_test


def test_full_disk(cluster):
    process = exports.start_with_large_batch(cluster, "10m" if IS_CONTROL else "20k")
    time.sleep(10)
    retry_count = sum("cannot reach the center" in line for line in cluster.read_log("export"))
    exports.move_day_files()
    exports.enlarge_disk()
    if process.poll() is not None:
        exports.start_export(cluster)
    has_bug, summary = exports.check_export(cluster)
    return has_bug or retry_count > 50, f"{retry_count} retries in 10 s; {summary}"


run_test(test_full_disk, cutoff_s=1, deadline_s=1.9)
