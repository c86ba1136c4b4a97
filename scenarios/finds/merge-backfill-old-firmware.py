#!/usr/bin/env python3
"""With meters of the previous release, the merge of an expired neighborhood stops the totals of its destination.

The control has current meters. The variant split moves 5 of 11 meters into a new neighborhood. If the change is
refused, it follows a rotation. In the variant missed, which is the known issue, a rotation carries a missed merge.
"""

from harness import operations, rosters, totals
from harness.script import BINARY, IS_CONTROL, PREVIOUS_BINARY, get_variant, run_test

VARIANT = get_variant("merge", "split", "missed")
MERGE = "neighborhood merge elm --into oak"


def test_merge(cluster):
    cluster.binary = BINARY if IS_CONTROL else PREVIOUS_BINARY
    cluster.start_deployment({"elm": 11, "oak": 10}, center_count=1)
    if not IS_CONTROL:
        operations.upgrade_servers(cluster, BINARY)
    rosters.expire_roster(cluster, "elm", has_missed_file=VARIANT != "missed")
    if VARIANT == "missed":
        rosters.sign_change(cluster, MERGE)
        cluster.clock.sleep_intervals(6)
        rosters.withdraw_proposals(cluster)
    split = rosters.format_move(cluster, cluster.members["elm"][:5], "ash,f1,s2")
    command = {"merge": MERGE, "split": split, "missed": "roster rotate --all"}[VARIANT]
    rosters.apply_change_with_rotation(cluster, command, "elm", lead_count=6)
    cluster.clock.sleep_intervals(18)
    return totals.check_all_published(cluster)


run_test(test_merge, cutoff_s=1, deadline_s=1.8)
