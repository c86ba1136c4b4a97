#!/usr/bin/env python3
"""A removal skips the rule holders if the same keys are scheduled to join under other meter IDs.

Seven holders of epoch 1 are retired from day 18, with an exception, and their keys join then under new IDs. The
control omits that join. Their retirement is then brought forward to the present.
"""

import json

from harness import rosters, totals
from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_test

EXPOSURE_LIMIT = 7


def list_holders(cluster: Cluster, epoch: int) -> set[str]:
    rows = json.loads(cluster.run_command("roster show elm --json", is_logged=False).stdout)["meters"]
    return {row["meter"] for row in rows if row["holder"] and row["epoch"] == epoch}


def test_removal(cluster: Cluster) -> tuple[bool, str]:
    cluster.start_deployment({"elm": 280}, center_count=1, init_flags="--valid-days 10")
    cluster.clock.sleep_intervals(6)
    rosters.apply_change(cluster, "roster rotate elm", rules=("none",))
    leaving = sorted(list_holders(cluster, 1) - list_holders(cluster, 2))[:EXPOSURE_LIMIT]
    removal = rosters.format_change(cluster, *(f"retire,{meter}" for meter in leaving))
    scheduled_index = cluster.clock.count_intervals(days=18)
    rosters.apply_change(cluster, removal, scheduled_index, rules=("holders",))
    if not IS_CONTROL:
        for meter in leaving:
            cluster.public_keys[f"new-{meter}"] = cluster.public_keys.pop(meter)
        join = rosters.format_change(cluster, *(f"add,new-{meter},elm" for meter in leaving))
        rosters.apply_change(cluster, join, scheduled_index, rules=("none",))
    first = cluster.clock.get_open_index() + 7
    if error := rosters.try_change(cluster, removal, index=first, rules=("none",)):
        if "holders" not in str(error) and "scheduled to join" not in str(error):
            raise error
        return False, str(error)
    cluster.clock.sleep_until(first + 2)
    log = cluster.run_command("authority log authority").stdout
    return True, (
        f"{len(leaving)} holders of epoch 1 have left seconds after its end, and "
        f"{totals.count_enrolled(cluster, first)} meters are enrolled; exceptions: {log.count('exception')}"
    )


run_test(test_removal, interval_s=4, cutoff_s=2, deadline_s=3.6)
