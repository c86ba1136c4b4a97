#!/usr/bin/env python3
"""After a missed split and a missed reset, a restore that is given the split's file enrolls its meters twice.

The control passes only the file that was applied.
"""

from harness import operations, rosters, totals
from harness.script import IS_CONTROL, run_test


def count_meters(cluster):
    """Returns the numbers of enrolled and of included meters in the latest settled interval."""
    index = cluster.clock.get_open_index() - 2
    included_count = sum(len(row["included"]) for row in totals.list_totals(cluster, index, index + 1))
    return totals.count_enrolled(cluster, index), included_count


def test_restore(cluster):
    cluster.start_deployment({"elm": 13, "oak": 9})
    cluster.run_command("backup create center.backup")
    split = rosters.sign_change(cluster, rosters.format_split(cluster), lead_count=4)
    cluster.clock.sleep_intervals(5)
    rosters.rotate_certificate(cluster)
    rosters.sign_change(cluster, "roster reset --all", lead_count=4)
    cluster.clock.sleep_intervals(5)
    reset = rosters.apply_change(cluster, "roster reset --all", lead_count=6)
    cluster.clock.sleep_intervals(7)
    operations.destroy_center(cluster)
    operations.restore_center(cluster, "center.backup", [reset] if IS_CONTROL else [split, reset])
    cluster.clock.sleep_intervals(11)
    restored = count_meters(cluster)
    error = rosters.try_change(cluster, "roster rotate --all")
    cluster.clock.sleep_intervals(8)
    rotated = count_meters(cluster)
    summary = f"(enrolled, included) of 22 meters: {restored}, and {rotated} after a rotation; its error: {error}"
    return error or {*restored, *rotated} != {22}, summary


run_test(test_restore)
