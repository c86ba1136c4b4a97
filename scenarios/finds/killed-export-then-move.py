#!/usr/bin/env python3
"""The export is killed while it appends a batch, and its day file is moved to another disk before the next start.

In the control the export starts once more before the move.
"""

from harness import exports
from harness.script import IS_CONTROL, run_test


def test_kill(cluster):
    exports.start_with_large_batch(cluster, "10m")
    exports.kill_during_append(cluster)
    if IS_CONTROL:
        exports.start_export(cluster)
        exports.wait_for_export(cluster, cluster.clock.get_open_index())
        cluster.stop_processes("export")
    exports.move_day_files()
    exports.start_export(cluster)
    return exports.check_export(cluster)


run_test(test_kill, cutoff_s=1, deadline_s=1.9)
