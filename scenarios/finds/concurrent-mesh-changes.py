#!/usr/bin/env python3
"""Of two concurrent `mesh set` commands that both succeed, one can be lost. The control runs them in turn."""

from concurrent.futures import ThreadPoolExecutor

from harness.script import IS_CONTROL, run_test


def test_changes(cluster):
    cluster.start_deployment({"elm": 5})
    lost_count = 0
    for _ in range(10):
        cluster.run_command("mesh set s0 --nat=false --cutoff 0s")
        with ThreadPoolExecutor(1 if IS_CONTROL else 2) as pool:
            list(pool.map(cluster.run_command, ["mesh set s0 --nat", "mesh set s0 --cutoff 700ms"]))
        row = cluster.run_command("mesh list").stdout.splitlines()[1]
        lost_count += not ("true" in row and "700ms" in row)
    return lost_count, f"{lost_count} of 10 pairs lost a confirmed change"


run_test(test_changes, cutoff_s=1, deadline_s=1.8)
