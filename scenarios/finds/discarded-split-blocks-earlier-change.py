#!/usr/bin/env python3
"""After a missed split is discarded from day 2, an earlier change of its source is refused.

The variant is that change, with --cancel-scheduled. In the control, the missed file is a rotation.
"""

from harness import rosters, totals
from harness.cluster import Cluster
from harness.script import IS_CONTROL, get_variant, run_test

VARIANT = get_variant("rotate", "reset")


def test_change(cluster: Cluster) -> tuple[bool, str]:
    cluster.start_deployment({"elm": 20}, center_count=1)
    cluster.clock.sleep_intervals(5)
    rosters.sign_change(cluster, "roster rotate elm" if IS_CONTROL else rosters.format_split(cluster))
    cluster.clock.sleep_intervals(6)
    rosters.withdraw_proposals(cluster)
    rosters.apply_change(cluster, "roster rotate elm", cluster.clock.count_intervals(days=2))
    command = "roster reset --all" if VARIANT == "reset" else "roster rotate elm"
    error = rosters.try_change(cluster, f"{command} --cancel-scheduled", rules=("none",))
    if error and "overlap" not in str(error) and "reset both" not in str(error):
        raise error
    totals.require_new_totals(cluster, "elm", 1 if error else 6)
    return bool(error), f"refusal: {error}"


run_test(test_change, cutoff_s=1, deadline_s=1.8)
