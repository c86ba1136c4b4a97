#!/usr/bin/env python3
"""A merge is refused for up to 96 intervals after a renewal. The control omits the renewal."""

from harness import rosters
from harness.script import IS_CONTROL, run_test


def test_merge(cluster):
    cluster.start_deployment({"elm": 6, "oak": 5})
    if not IS_CONTROL:
        rosters.apply_change(cluster, "roster renew", lead_count=cluster.clock.count_intervals(days=2))
    cluster.clock.sleep_intervals(12)
    result = cluster.run_command("neighborhood merge oak --into elm --from 72h --output merge.proposal", check=False)
    return result.returncode, result.stderr if result.returncode else "the merge is planned"


run_test(test_merge, cutoff_s=1, deadline_s=1.8)
