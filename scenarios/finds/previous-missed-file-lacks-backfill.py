#!/usr/bin/env python3
"""The previous release signs an amendment that is never applied. After the upgrade the roster expires, and is renewed.

In the control this release signs the amendment.
"""

from harness import meters, operations, rosters, totals
from harness.cluster import Cluster
from harness.script import BINARY, IS_CONTROL, PREVIOUS_BINARY, run_test


def test_renewal(cluster: Cluster) -> tuple[int, str]:
    cluster.binary = BINARY if IS_CONTROL else PREVIOUS_BINARY
    cluster.start_deployment({"elm": 22}, center_count=1, expiry_index=16)
    rosters.sign_change(cluster, rosters.format_change(cluster, "retire,elm-1"), lead_count=4)
    operations.upgrade_servers(cluster, BINARY)
    cluster.stop_processes(*cluster.meters)
    meters.start_file_meters(cluster, cluster.meters)
    cluster.clock.sleep_until(20)
    rosters.apply_change(cluster, "roster renew --archive authority/archive", 25)
    cluster.clock.sleep_until(33)
    totals.require_published(cluster, 30)
    lost_count = sum(row["reason"] == "no_roster" for row in totals.list_totals(cluster, 0, 30))
    return lost_count, f"{lost_count} totals have no roster"


run_test(test_renewal, cutoff_s=1, deadline_s=1.8)
