#!/usr/bin/env python3
"""Concurrent `token create` commands with one name all succeed, and only the last token is valid.

In the control, the commands run one after another.
"""

from concurrent.futures import ThreadPoolExecutor

from harness.script import IS_CONTROL, run_test


def test_creation(cluster):
    cluster.start_servers({"elm": 5})
    success_counts = []
    with ThreadPoolExecutor(1 if IS_CONTROL else 6) as pool:
        for index in range(10):
            results = pool.map(cluster.run_command, [f"token create name-{index} --scopes totals"] * 6, [False] * 6)
            success_counts.append(sum(result.returncode == 0 for result in results))
    return set(success_counts) != {1}, f"successful commands for each name: {success_counts}"


run_test(test_creation)
