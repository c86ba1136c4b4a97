#!/usr/bin/env python3
"""A restore loses the late totals of a hold that its backup has as dismissed, although each replica has their copies.

A drill takes place during a dropout, and the operator dismisses the remaining hold. After the next backup the meter
returns, and the held totals are published. Then the center is restored. The control does not dismiss the hold.
"""

from harness import network, operations, totals
from harness.processes import SetupError
from harness.script import IS_CONTROL, run_test


def test_second_restore(cluster):
    cluster.start_deployment({"elm": 6})
    network.set_dark_meters(cluster, ["elm-1"])
    cluster.clock.sleep_intervals(4)
    cluster.run_command("backup create drill.backup")
    operations.destroy_center(cluster)
    operations.restore_center(cluster, "drill.backup")
    cluster.clock.sleep_intervals(5)
    if not IS_CONTROL:
        cluster.run_command("backup dismiss --all")
    cluster.run_command("backup create center.backup")
    network.set_dark_meters(cluster, [])
    end = cluster.clock.get_open_index()
    if not totals.wait_for_publication(cluster, "elm", 0, end + 3):
        raise SetupError("the totals of the dropout are not published")
    cluster.clock.sleep_intervals(3)
    before = [row for row in totals.list_totals(cluster, 0, end) if totals.is_published(row)]
    operations.destroy_center(cluster)
    operations.restore_center(cluster, "center.backup")
    cluster.clock.sleep_intervals(12)
    after = totals.list_totals(cluster, 0, end)
    lost = [row["index"] for row in before if row not in after]
    return bool(lost), f"of {len(before)} published totals, these are lost or changed: {lost}"


run_test(test_second_restore, cutoff_s=1, deadline_s=1.9)
