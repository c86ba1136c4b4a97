#!/usr/bin/env python3
"""oak's hold is dismissed, the center is restored again, and then oak's export is imported.

CONTROL=1 omits the second restore. FORMAT=parquet changes the format of the exports.
"""
import os
import shutil
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, "../shared/bugs/api/lib")
from cluster import IS_CONTROL, format_time, run_test

FORMAT = os.environ.get("FORMAT", "jsonl")


def test_import(cluster):
    run = cluster.run_command

    def restore_center(path):
        for index in range(3):
            cluster.stop_process(f"center-{index}")
            shutil.rmtree(f"deployment/center-{index}/data")
        time.sleep(2)
        run("center", "restore", path, "--config", "deployment/center-0/config.yaml", "--stopped-at", format_time(time.time()))
        for index in range(3):
            cluster.start_node(f"center-{index}")
        run("backup", "import", f"elm.{FORMAT}")
        cluster.token = run("token", "create", path.split(".")[0], "--scopes", "totals,meters").strip()

    def list_final_rollups():
        rows = cluster.get_json("rollups", group_by="feeder", feeder="f1", start="2000-01-01T00:00:00Z")["rows"]
        return {row["period_start"]: row["total_wh"] for row in rows if row["final"]}

    cluster.create_deployment({"elm": (6, "f1", "north"), "oak": (6, "f2", "north")})
    cluster.wait_for_published("oak")
    run("backup", "create", "first.backup")
    run("neighborhood", "update", "oak", "--feeder", "f1")
    cluster.wait_for_published("oak", 4, start=format_time(time.time()))
    for name in ("elm", "oak"):
        run("totals", "--from", "2000-01-01", "--neighborhood", name, "--included", "--output", f"{name}.{FORMAT}")
    time.sleep(7)
    restore_center("first.backup")
    cluster.wait_for_published("elm", 3, start=format_time(time.time()))
    run("backup", "dismiss", "--all")
    before = list_final_rollups()
    if not IS_CONTROL:
        run("backup", "create", "second.backup")
        restore_center("second.backup")
    run("backup", "import", f"oak.{FORMAT}")
    cluster.try_command("backup", "dismiss", "--all")
    after = list_final_rollups()
    changed = [(wh, after.get(start)) for start, wh in before.items() if after.get(start) != wh]
    return bool(changed), f"{len(changed)} of {len(before)} final roll-ups of f1 changed (before, after): {changed}"


run_test(test_import)
