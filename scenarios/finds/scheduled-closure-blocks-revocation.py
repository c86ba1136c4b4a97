#!/usr/bin/env python3
"""A scheduled merge blocks `center revoke-keys` until it is in force. The control omits the merge."""

from harness import operations, rosters
from harness.script import IS_CONTROL, run_test


def test_revocation(cluster):
    cluster.start_deployment({"elm": 5, "oak": 5})
    if not IS_CONTROL:
        lead_count = cluster.clock.count_intervals(days=40)
        rosters.apply_change(cluster, "neighborhood merge oak --into elm", lead_count=lead_count)
    cluster.run_command("center rotate-keys")
    operations.restart_nodes(cluster, cluster.centers)
    rosters.apply_change(cluster, "roster rotate --all", lead_count=8)
    cluster.clock.sleep_intervals(10)
    result = cluster.run_command("center revoke-keys", check=False)
    return result.returncode, result.stdout + result.stderr


run_test(test_revocation, cutoff_s=1, deadline_s=1.8)
