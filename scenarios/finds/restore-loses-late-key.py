#!/usr/bin/env python3
"""A restore loses the late key that a meter uploaded after the backup, and the totals omit its receipted reports.

The meter was off during a rotation. live: the meter stays connected. dark: it loses its radio after its receipts.
The control takes the backup after the upload. Its outage and restore are the same.
"""

import time

from harness import meters, network, operations, rosters, totals
from harness.processes import SetupError
from harness.script import IS_CONTROL, get_variant, run_test
from harness.timing import format_time, wait_until

LATE_METER, OUTAGE_INTERVALS = "elm-1", 8


def test_restore(cluster):
    clock = cluster.clock
    cluster.start_servers({"elm": 20}, lead_s=18, has_nat=True)
    meters.start_file_meters(cluster, cluster.meters[1:])
    totals.require_new_totals(cluster, "elm", 2)
    rotation_index = clock.get_open_index() + 5
    rosters.apply_change(cluster, "roster rotate elm", rotation_index)
    clock.sleep_until(rotation_index + 1)
    cluster.run_command("backup create center.backup")
    meters.start_file_meters(cluster, [LATE_METER])
    clock.sleep_until(rotation_index + 7)
    if LATE_METER not in totals.list_totals(cluster, rotation_index + 5, rotation_index + 6)[0]["included"]:
        raise SetupError(f"{LATE_METER} has not joined")
    if IS_CONTROL:
        cluster.run_command("backup create center.backup")
    first = clock.get_open_index() + 1
    clock.sleep_until(first + 0.6)
    operations.destroy_center(cluster)
    stopped_at = format_time(time.time() + 1)
    clock.sleep_until(first + OUTAGE_INTERVALS)
    receipted = [
        index for index in range(first, first + OUTAGE_INTERVALS) if meters.has_receipt(cluster, LATE_METER, index)
    ]
    if get_variant("live", "dark") == "dark":
        network.set_dark_meters(cluster, [LATE_METER])
    flags = f"--config deployment/center-0/config.yaml --stopped-at {stopped_at}"
    cluster.run_command(f"center restore center.backup {flags}")
    cluster.start_nodes(*cluster.centers)
    cluster.create_token()
    end = clock.get_open_index() + 8
    wait_until(lambda: totals.count_unpublished(totals.list_totals(cluster, first, end)) == 0, 60, 1)
    rows = totals.list_totals(cluster, first, end, "elm")
    omitted = [row["index"] for row in rows if totals.is_published(row) and LATE_METER not in row["included"]]
    has_bug = set(omitted) & set(receipted) if get_variant("live", "dark") == "dark" else omitted
    return has_bug, f"{LATE_METER} has receipts for {receipted}; the published totals {omitted} lack it"


run_test(test_restore, interval_s=3, cutoff_s=1.5, deadline_s=2.8)
