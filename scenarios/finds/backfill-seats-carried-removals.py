#!/usr/bin/env python3
"""Meters whose scheduled removal a new epoch carries get unrestricted seats in its backfill.

One file is missed, and a second retires 6 meters from day 2. After the expiry 15 more retire. The control retires
all 21 after the expiry. None is a holder of epoch 1.
"""

import json

from harness import rosters, totals
from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_test

EXPOSURE_LIMIT, EXPIRY_INDEX = 7, 18


def list_holders(cluster: Cluster) -> set[str]:
    """Returns the holders of the epoch that is in force."""
    rows = json.loads(cluster.run_command("roster show elm --json", is_logged=False).stdout)["meters"]
    return {row["meter"] for row in rows if row["holder"] and row["epoch"] == rows[0]["epoch"]}


def format_removal(cluster: Cluster, meters: list[str]) -> str:
    return rosters.format_change(cluster, *(f"retire,{meter}" for meter in meters)) + " --archive authority/archive"


def test_backfill(cluster: Cluster) -> tuple[bool, str]:
    cluster.start_deployment({"elm": 140}, center_count=1, expiry_index=EXPIRY_INDEX)
    leaving = sorted(set(cluster.meters) - list_holders(cluster))[:22]
    cluster.clock.sleep_until(8)
    rosters.sign_change(cluster, format_removal(cluster, leaving[:1]), lead_count=7, rules=("none",))
    if not IS_CONTROL:
        proposal = rosters.plan_change(cluster, format_removal(cluster, leaving[1:7]))
        rosters.set_proposal_interval(cluster, proposal, rosters.EFFECTIVE_FIELD, cluster.clock.count_intervals(days=2))
        rosters.sign_proposal(cluster, proposal, rules=("none",))
    cluster.clock.sleep_until(EXPIRY_INDEX + 2)
    rosters.withdraw_proposals(cluster)
    rosters.apply_change(cluster, format_removal(cluster, leaving[1 if IS_CONTROL else 7 :]), rules=("none",))
    lost_count = len(list_holders(cluster).intersection(leaving))
    is_published = totals.wait_for_publication(cluster, "elm", EXPIRY_INDEX, total_count=5)
    log = cluster.run_command("authority log authority").stdout
    return lost_count >= EXPOSURE_LIMIT, (
        f"{lost_count} holders of the backfill leave within 2 days; totals are published: {is_published}; "
        f"exceptions: {log.count('exception')}"
    )


run_test(test_backfill, interval_s=3, cutoff_s=1.5, deadline_s=2.7)
