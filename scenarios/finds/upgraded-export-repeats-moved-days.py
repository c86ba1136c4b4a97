#!/usr/bin/env python3
"""A day file of the previous release is moved away, the export is upgraded, and cursor.json is deleted later.

In the control the current release writes that file too.
"""

import os

from harness import exports
from harness.script import BINARY, IS_CONTROL, PREVIOUS_BINARY, run_test


def test_upgrade(cluster):
    cluster.start_deployment({"elm": 6}, center_count=1)
    exports.start_export(cluster, executable=BINARY if IS_CONTROL else PREVIOUS_BINARY)
    exports.wait_for_export(cluster, 3)
    cluster.clock.sleep_until(cluster.clock.get_open_index() + 1, 1.7)
    cluster.stop_processes("export")
    exports.move_day_files()
    exports.start_export(cluster)
    exports.wait_for_export(cluster, cluster.clock.get_open_index() + 1)
    cluster.stop_processes("export")
    os.remove("export/cursor.json")
    exports.start_export(cluster)
    return exports.check_export(cluster)


run_test(test_upgrade, cutoff_s=1, deadline_s=1.9)
