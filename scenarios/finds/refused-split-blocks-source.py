#!/usr/bin/env python3
"""A signed split that the center refuses for good blocks every later roster of its source.

Another neighborhood takes the new name before the file is applied. In the control the file only misses its time.
"""

from harness import rosters
from harness.script import IS_CONTROL, run_test

SIGN_OPTIONS = {"lead_count": 7, "rules": (*rosters.RULES, "stale-key")}


def test_split(cluster):
    def format_split(destination):
        return rosters.format_move(cluster, cluster.members["elm"][:8], destination)

    cluster.start_deployment({"elm": 18, "oak": 6}, fog_count=4)
    cluster.clock.sleep_intervals(3)
    split = rosters.sign_change(cluster, format_split("ash,f1,s3"), **SIGN_OPTIONS)
    if IS_CONTROL:
        cluster.clock.sleep_intervals(7)
    else:
        # With the split's own queue, the rename is refused.
        cluster.environment["FOGSUM_QUEUE"] = "other-queue"
        cluster.run_command("neighborhood rename oak ash")
        del cluster.environment["FOGSUM_QUEUE"]
    if cluster.run_command(f"roster apply {split}", check=False).returncode == 0:
        return False, "the file is applied"
    cluster.clock.sleep_intervals(8)
    commands = ["roster renew", "roster rotate elm", "roster rotate elm --cancel-scheduled"]
    for command in *commands, format_split("yew,f1,s1"), format_split("ash,f1,s1"), "roster rotate --all":
        rosters.withdraw_proposals(cluster)
        if not rosters.try_change(cluster, command, **SIGN_OPTIONS):
            return False, f"elm has a new roster after {command}"
    return True, "no renewal, rotation, cancellation or repeated move gives elm a new roster"


run_test(test_split, interval_s=3, cutoff_s=1, deadline_s=2.5)
