#!/usr/bin/env python3
"""In a comma-separated export, each total such as 600 becomes "600,000", and the last becomes "600,0".

The control omits the second edit.
"""

import csv

from harness import meters
from harness.script import IS_CONTROL, run_test


def start_small_meters(cluster, names):
    for name in names:
        rows = (f"{cluster.clock.format_start(index)},{100 + index % 7}" for index in range(200))
        meters.start_meter(cluster, name, f"--readings {cluster.write_csv('interval_start,wh', rows)}")


def test_verify(cluster):
    cluster.start_deployment({"elm": 6}, start_small_meters, center_count=1)
    cluster.clock.sleep_until(6)
    start, end = map(cluster.clock.format_start, (0, 4))
    cluster.run_command(f"totals --from {start} --to {end} -o all.csv")
    with open("all.csv") as file:
        rows = list(csv.DictReader(file))
    for row in rows[:-1]:
        row["total_wh"] += ",000"
    if not IS_CONTROL:
        rows[-1]["total_wh"] += ",0"
    with open("altered.csv", "w", newline="") as file:
        writer = csv.DictWriter(file, rows[0])
        writer.writeheader()
        writer.writerows(rows)
    result = cluster.run_command("verify --deployment deployment/deployment.yaml altered.csv", check=False)
    return result.returncode == 0, f"verify exits with {result.returncode} for {[row['total_wh'] for row in rows]}"


run_test(test_verify)
