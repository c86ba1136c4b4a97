#!/usr/bin/env python3
"""The export's disk fills up, and the operator moves the day file away, whose rows are all final.

In the control the operator enlarges the disk and restarts the export before the move.
"""

import os
import subprocess

from harness import exports
from harness.script import IS_CONTROL, run_test


def test_full_disk(cluster):
    os.mkdir("export")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=20k,mode=700", "tmpfs", "export"], check=True)
    cluster.start_deployment({"elm": 6}, center_count=1)
    exports.start_export(cluster)
    exports.wait_for_export(cluster, 1)
    cluster.stop_processes("export")  # Its next batch then has many rows, as every batch of a large fleet does.
    cluster.clock.sleep_until(23)
    print("exit status", exports.start_export(cluster).wait(30), cluster.read_log("export")[-1])
    subprocess.run(["mount", "-o", "remount,size=10m", "export"], check=True)
    if IS_CONTROL:
        exports.start_export(cluster)
        exports.wait_for_export(cluster, cluster.clock.get_open_index())
        cluster.stop_processes("export")
    exports.move_day_files()
    exports.start_export(cluster)
    return exports.check_export(cluster)


run_test(test_full_disk, cutoff_s=1, deadline_s=1.9)
