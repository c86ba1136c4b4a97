#!/usr/bin/env python3
"""After a restore and `backup dismiss`, an export turns up and is imported. It has a feeder change that the backup lacks.

VARIANT=dropout dismisses nothing: oak is below its floor from the restore until after the import.
CONTROL=1 has neither trigger.
"""
import os
import shutil
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, "../shared/bugs/api/lib")
from cluster import IS_CONTROL, format_time, run_test

VARIANT = None if IS_CONTROL else os.environ.get("VARIANT", "dismiss")


def test_import(cluster):
    run = cluster.run_command
    cluster.create_deployment({"elm": (6, "f1", "north"), "oak": (6, "f2", "north")})
    cluster.wait_for_published("oak")
    run("backup", "create", "center.backup")
    run("neighborhood", "update", "oak", "--feeder", "f1")
    cluster.wait_for_published("oak", 4, start=format_time(time.time()))
    for name in ("elm", "oak"):
        run("totals", "--from", "2000-01-01", "--neighborhood", name, "--included", "--output", f"{name}.jsonl")
    time.sleep(7)
    for index in range(3):
        cluster.stop_process(f"center-{index}")
        shutil.rmtree(f"deployment/center-{index}/data")
    if VARIANT == "dropout":
        cluster.stop_process("oak-1")
    time.sleep(2)
    run("center", "restore", "center.backup", "--config", "deployment/center-0/config.yaml", "--stopped-at", format_time(time.time()))
    for index in range(3):
        cluster.start_node(f"center-{index}")
    run("backup", "import", "elm.jsonl")
    cluster.create_token()
    cluster.wait_for_published("elm", 3, start=format_time(time.time()))
    if VARIANT == "dismiss":
        run("backup", "dismiss", "--all")

    def list_final_rollups():
        rows = cluster.get_json("rollups", group_by="feeder", feeder="f1", start="2000-01-01T00:00:00Z")["rows"]
        return {row["period_start"]: row["total_wh"] for row in rows if row["final"]}

    before = list_final_rollups()
    run("backup", "import", "oak.jsonl")
    if VARIANT == "dropout":
        cluster.start_meter("oak-1", "oak")
        cluster.wait_for_published("oak", 2, start=format_time(time.time()))
    after = list_final_rollups()
    changed = [(wh, after.get(start)) for start, wh in before.items() if after.get(start) != wh]
    return bool(changed), f"{len(changed)} of {len(before)} final roll-ups of f1 changed (before, after): {changed}"


run_test(test_import)
