#!/usr/bin/env python3
"""The rule holders refuses one retirement because of removals that are scheduled after the committee's erasure.

Seven holders of epoch 1 are scheduled to retire on day 53, which needs no exception. The control schedules five.
One more holder then retires at once.
"""

import json

from harness import rosters
from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_test


def list_holders(cluster: Cluster, epoch: int) -> set[str]:
    rows = json.loads(cluster.run_command("roster show elm --json", is_logged=False).stdout)["meters"]
    return {row["meter"] for row in rows if row["holder"] and row["epoch"] == epoch}


def test_removal(cluster: Cluster) -> tuple[bool, str]:
    cluster.start_deployment({"elm": 80}, center_count=1)
    cluster.clock.sleep_intervals(6)
    rosters.apply_change(cluster, "roster renew", rules=("none",))
    leaving = sorted(list_holders(cluster, 1) - list_holders(cluster, 2))
    removal = rosters.format_change(cluster, *(f"retire,{meter}" for meter in leaving[1 : 6 if IS_CONTROL else 8]))
    rosters.apply_change(cluster, removal, cluster.clock.count_intervals(days=53), rules=("none",))
    error = rosters.try_change(cluster, rosters.format_change(cluster, f"retire,{leaving[0]}"), rules=("none",))
    if error and "holders" not in str(error):
        raise error
    return bool(error), f"refusal: {error}"


run_test(test_removal, cutoff_s=1, deadline_s=1.8)
