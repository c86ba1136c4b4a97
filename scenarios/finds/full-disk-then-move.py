#!/usr/bin/env python3
"""The export's disk fills up, and the operator moves the day file away, whose rows are all final.

In the control the operator enlarges the disk and restarts the export before the move.
"""

from harness import exports
from harness.script import IS_CONTROL, run_test


def test_full_disk(cluster):
    print("exit status", exports.start_with_large_batch(cluster, "20k").wait(30))
    exports.enlarge_disk()
    if IS_CONTROL:
        exports.start_export(cluster)
        exports.wait_for_export(cluster, cluster.clock.get_open_index())
        cluster.stop_processes("export")
    exports.move_day_files()
    exports.start_export(cluster)
    return exports.check_export(cluster)


run_test(test_full_disk, cutoff_s=1, deadline_s=1.9)
