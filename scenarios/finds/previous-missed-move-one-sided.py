#!/usr/bin/env python3
"""The previous release signs a move or merge whose file misses its time, so the upgrade cannot apply it.

After the upgrade, one side is rotated. source: the source of a move. destination: its destination. merge: the
destination of a merge. renewal: the whole fleet is renewed after a missed merge.
In the control this release signs the missed file.
"""

from harness import meters, operations, rosters, totals
from harness.cluster import Cluster
from harness.script import BINARY, IS_CONTROL, PREVIOUS_BINARY, get_variant, run_test

VARIANT = get_variant("source", "destination", "merge", "renewal")


def test_upgrade(cluster: Cluster) -> tuple[bool, str]:
    clock = cluster.clock
    cluster.binary = BINARY if IS_CONTROL else PREVIOUS_BINARY
    cluster.start_deployment(
        {"elm": 56 if VARIANT == "merge" else 20, "oak": 6 if VARIANT == "merge" else 12}, center_count=1
    )
    clock.sleep_intervals(4)
    is_merge = VARIANT in ("merge", "renewal")
    command = (
        "neighborhood merge oak --into elm" if is_merge else rosters.format_move(cluster, ["oak-1", "oak-2"], "elm")
    )
    path = rosters.sign_change(cluster, command)
    clock.sleep_intervals(6)
    assert cluster.run_command(f"roster apply {path}", check=False).returncode  # Step 1 of the upgrade.
    operations.upgrade_servers(cluster, BINARY)
    cluster.stop_processes(*cluster.meters)
    meters.start_file_meters(cluster, cluster.meters)
    clock.sleep_intervals(4)
    first = clock.get_open_index() + 6
    command = {"source": "roster rotate oak", "renewal": "roster renew"}.get(VARIANT, "roster rotate elm")
    error = rosters.try_change(cluster, f"{command} --archive authority/archive", index=first, rules=("closure",))
    clock.sleep_until(first + 10)
    rows = totals.list_totals(cluster, first + 7, first + 8)
    outcomes = [(row["neighborhood"], row["status"], row["reported_count"], row["enrolled_count"]) for row in rows]
    enrolled_count = sum(row["enrolled_count"] for row in rows)
    if VARIANT == "renewal" and error:
        print("NOTE merge again:", rosters.try_change(cluster, "neighborhood merge oak --into elm"))
    has_bug = enrolled_count != len(cluster.meters) or (VARIANT == "renewal" and error is not None)
    return has_bug, f"{enrolled_count} enrollments of {len(cluster.meters)} meters: {outcomes}; refusal: {error}"


run_test(test_upgrade, cutoff_s=1, deadline_s=1.8)
