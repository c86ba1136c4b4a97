#!/usr/bin/env python3
"""While a split is outstanding, the planner refuses every rotation that includes its source.

The control moves the meters to an existing neighborhood.
"""

import shutil

from harness import rosters
from harness.script import IS_CONTROL, run_test


def test_rotations(cluster):
    cluster.start_deployment({"elm": 24, "oak": 60 if IS_CONTROL else 6})
    move = rosters.format_move(cluster, cluster.members["elm"][:6], "oak" if IS_CONTROL else "pine,f1,s0")
    rosters.sign_change(cluster, move, lead_count=cluster.clock.count_intervals(days=2))
    refused = []
    for command in "roster renew", "roster rotate elm", "roster rotate --all":
        cluster.environment["FOGSUM_QUEUE"] = shutil.copytree("deployment/operator-0/queue", cluster.make_path("queue"))
        flags = f"--from 72h --output {cluster.make_path('proposal')}"
        if cluster.run_command(f"{command} {flags}", check=False).returncode:
            refused.append(command)
    return refused, f"refused: {refused}"


run_test(test_rotations)
