#!/usr/bin/env python3
"""Two fixes of the rule holders do not apply to rosters that the previous release has signed.

cancel: after a missed file, holders of epoch 1 are scheduled to retire on day 18, after its erasure. After the
upgrade, --cancel-scheduled retires them at once.
shared: a reset shares the keys of a one-day epoch, and one more change is signed. After the upgrade, the holders of
that epoch retire on day 9.
The control omits the missed file, or the additional change.
"""

import json

from harness import operations, rosters
from harness.cluster import Cluster
from harness.script import BINARY, IS_CONTROL, PREVIOUS_BINARY, get_variant, run_test

VARIANT = get_variant("cancel", "shared")


def list_holders(cluster: Cluster, epoch: int) -> set[str]:
    rows = json.loads(cluster.run_command("roster show elm --json", is_logged=False).stdout)["meters"]
    return {row["meter"] for row in rows if row["holder"] and row["epoch"] == epoch}


def test_removal(cluster: Cluster) -> tuple[bool, str]:
    cluster.binary = PREVIOUS_BINARY
    if VARIANT == "cancel":
        cluster.start_deployment({"elm": 80}, center_count=1, init_flags="--valid-days 10")
        cluster.clock.sleep_intervals(6)
    else:
        cluster.start_servers({"elm": 240}, center_count=1, init_flags="--valid-days 1")
    first = max(cluster.clock.get_open_index(), 0) + 5
    command = "roster rotate elm" if VARIANT == "cancel" else "roster reset elm"
    rosters.apply_change(cluster, command, first, rules=("none",))
    leaving = sorted(list_holders(cluster, 1) - list_holders(cluster, 2))
    removal = rosters.format_change(cluster, *(f"retire,{meter}" for meter in leaving))
    cluster.register_meters(["elm-301"])
    join = rosters.format_change(cluster, "add,elm-301,elm")
    cluster.clock.sleep_until(first + 1)
    if VARIANT == "cancel":
        if not IS_CONTROL:
            rosters.sign_change(cluster, join, rules=("none",))
        cluster.clock.sleep_intervals(7)
        rosters.withdraw_proposals(cluster)
        rosters.apply_change(cluster, removal, cluster.clock.count_intervals(days=18), rules=("none",))
        removal, lead_count = f"{removal} --cancel-scheduled", 6
    else:
        if not IS_CONTROL:
            rosters.apply_change(cluster, join, rules=("none",))
        leaving, lead_count = leaving[:11], cluster.clock.count_intervals(days=9)
        removal = rosters.format_change(cluster, *(f"retire,{meter}" for meter in leaving))
    operations.upgrade_center(cluster, BINARY)
    error = rosters.try_change(cluster, removal, lead_count=lead_count, rules=("draws",))
    if error and "holders" not in str(error):
        raise error
    log = cluster.run_command("authority log authority").stdout
    return not error, f"{len(leaving)} holders of epoch 1 leave; exceptions: {log.count('exception')}; refusal: {error}"


run_test(test_removal, cutoff_s=1, deadline_s=1.8)
