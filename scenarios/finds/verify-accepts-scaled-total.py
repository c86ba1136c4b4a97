#!/usr/bin/env python3
"""In a comma-separated export, each total such as 22239 becomes 22.239, and the last becomes "22342,0".

The control omits the second edit.
"""

import csv

from harness.script import IS_CONTROL, run_test


def test_verify(cluster):
    cluster.start_deployment({"elm": 6}, center_count=1)
    cluster.clock.sleep_until(9)
    cluster.run_command(
        f"totals --from {cluster.clock.format_start(0)} --to {cluster.clock.format_start(7)} -o all.csv"
    )
    with open("all.csv") as file:
        rows = list(csv.DictReader(file))
    true_wh = [int(row["total_wh"]) for row in rows]
    for row in rows[:-1]:
        row["total_wh"] = f"{int(row['total_wh']) / 1000:.3f}"
    if not IS_CONTROL:
        rows[-1]["total_wh"] += ",0"
    with open("altered.csv", "w", newline="") as file:
        writer = csv.DictWriter(file, rows[0])
        writer.writeheader()
        writer.writerows(rows)
    result = cluster.run_command("verify --deployment deployment/deployment.yaml altered.csv", check=False)
    values = [row["total_wh"] for row in rows]
    return result.returncode == 0, f"verify exits with {result.returncode} for {values}, which were {true_wh}"


run_test(test_verify)
