#!/usr/bin/env python3
"""A fog node with a new disk does not fetch the copy of a dropout that has just expired, so a restore loses it.

One meter lacks four readings. A backup precedes the expiry of those totals by a few intervals. The fog disks are then
replaced one at a time, and the center is restored. The control restarts the fog nodes with their disks.
A run takes 13 minutes.
"""

import shutil

from harness import meters, operations, totals
from harness.cluster import Cluster
from harness.processes import SetupError
from harness.script import IS_CONTROL, run_test

GAP = range(4)


def test_restore(cluster: Cluster) -> tuple[bool, str]:
    clock = cluster.clock
    cluster.start_servers({"elm": 6}, lead_s=9)
    meters.start_file_meters(cluster, cluster.meters[1:])
    rows = (f"{clock.format_start(index)},{meters.compute_reading('elm-1', index)}" for index in range(GAP.stop, 999))
    meters.start_meter(cluster, "elm-1", f"--readings {cluster.write_csv('interval_start,wh', rows)}")
    cluster.checked_meters.add("elm-1")
    clock.sleep_until(668)
    cluster.run_command("backup create center.backup")
    clock.sleep_until(684)
    before = totals.list_totals(cluster, 0, 680)
    if not all(row["final"] for row in before[: GAP.stop]):
        raise SetupError(f"the dropouts have not expired: {before[0]}")
    for fog in cluster.fogs:
        cluster.stop_processes(fog)
        if not IS_CONTROL:
            shutil.rmtree(f"deployment/{fog}/data")
        cluster.start_nodes(fog)
        clock.sleep_intervals(1)
        cluster.run_command("status --wait")
    clock.sleep_intervals(50)  # A backfill fetches 16 copies a second.
    operations.destroy_center(cluster)
    operations.restore_center(cluster, "center.backup")
    clock.sleep_intervals(10)
    after = totals.list_totals(cluster, 0, 680)
    lost = [
        (old["index"], old["reason"], new["reason"])
        for old, new in zip(before, after, strict=True)
        if old["final"] and old != new
    ]
    return bool(lost), f"these final outcomes are lost or changed: {lost}"


run_test(test_restore, interval_s=1, cutoff_s=0.5, deadline_s=0.9)
