#!/usr/bin/env python3
"""The export is killed while it appends a batch, and its day file is moved to another disk before the next start.

In the control the export starts once more before the move.
"""

import time
from pathlib import Path

from harness import exports
from harness.processes import SetupError
from harness.script import IS_CONTROL, run_test


def get_export_size():
    return sum(path.stat().st_size for path in Path("export").glob("*.jsonl"))


def read_indexes():
    return {path: path.read_bytes() for path in Path("export").glob("index-*")}


def kill_during_append(cluster):
    """Kills the export as soon as its file grows, until that happens before the index is replaced."""
    for _ in range(50):
        size, indexes, deadline = get_export_size(), read_indexes(), time.time() + 10
        while get_export_size() == size and time.time() < deadline:
            pass
        cluster.kill_processes("export")
        if get_export_size() > size and read_indexes() == indexes:
            return
        cluster.clock.sleep_intervals(3)
        exports.start_export(cluster)
    raise SetupError("none of 50 kills interrupted an append")


def test_kill(cluster):
    exports.start_with_large_batch(cluster, "10m")
    kill_during_append(cluster)
    if IS_CONTROL:
        exports.start_export(cluster)
        exports.wait_for_export(cluster, cluster.clock.get_open_index())
        cluster.stop_processes("export")
    exports.move_day_files()
    exports.start_export(cluster)
    return exports.check_export(cluster)


run_test(test_kill, cutoff_s=1, deadline_s=1.9)
