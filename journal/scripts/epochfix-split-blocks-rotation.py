#!/usr/bin/env python3
"""While a split is outstanding, the planner refuses every rotation that includes its source.

CONTROL=1 moves the meters to the existing neighborhood oak instead.
"""
import os
import shutil
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from core_cluster import IS_CONTROL, run_scenario


def run_test(cluster):
    cluster.create_deployment({"elm": 24, "oak": 60 if IS_CONTROL else 6})
    destination = "oak" if IS_CONTROL else "pine,feeder-1,s0"
    first = cluster.get_open_interval() + 48 * 3600 // cluster.interval_s
    cluster.sign_proposal(cluster.plan_change(first, [f"move,elm-{index},,{destination}" for index in range(1, 7)]))
    cluster.environment["FOGSUM_QUEUE"], refused = "queue-copy", []
    for command in "roster renew", "roster rotate elm", "roster rotate --all":
        shutil.copytree("deployment/operator-0/queue", "queue-copy")
        result = cluster.run_command(*command.split(), "--from", "72h", "--output", cluster.make_path("proposal"), check=False)
        shutil.rmtree("queue-copy")
        print(command, "->", result.returncode, result.stderr.strip())
        refused += [command] * (result.returncode != 0)
    return bool(refused), f"refused: {refused}"


run_scenario(run_test, interval_s=2, cutoff="800ms", deadline="1500ms")
