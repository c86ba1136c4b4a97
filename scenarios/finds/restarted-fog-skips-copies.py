#!/usr/bin/env python3
"""A fog node that restarts never fetches the outcome copies that it missed, so one fog disk has the only ones.

Both followers stop for 9 intervals. Then the leader's disk is replaced, and the center is restored.
The control pauses the followers instead, so that they keep their cursors.
"""

import shutil
import signal

from harness import operations, totals
from harness.script import IS_CONTROL, run_test

FOLLOWERS = "fog-1", "fog-2"


def test_copies(cluster):
    cluster.start_deployment({"elm": 6})
    cluster.run_command("backup create center.backup")
    if IS_CONTROL:
        cluster.send_signal(signal.SIGSTOP, *FOLLOWERS)
        cluster.clock.sleep_intervals(9)
        cluster.send_signal(signal.SIGCONT, *FOLLOWERS)
    else:
        cluster.stop_processes(*FOLLOWERS)
        cluster.clock.sleep_intervals(9)
        cluster.start_nodes(*FOLLOWERS)
    cluster.clock.sleep_intervals(4)
    cluster.run_command("status --wait")
    cluster.stop_processes("fog-0")
    shutil.rmtree("deployment/fog-0/data")
    cluster.start_nodes("fog-0")
    cluster.clock.sleep_intervals(3)
    end = cluster.clock.get_open_index()
    before = [row for row in totals.list_totals(cluster, 0, end) if row["final"]]
    operations.destroy_center(cluster)
    operations.restore_center(cluster, "center.backup")
    cluster.clock.sleep_intervals(7)
    after = totals.list_totals(cluster, 0, end)
    lost = [row["index"] for row in before if row not in after]
    return lost, f"of {len(before)} final totals, these are lost or changed: {lost}"


run_test(test_copies, interval_s=3, cutoff_s=1, deadline_s=2.5)
