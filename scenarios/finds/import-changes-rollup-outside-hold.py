#!/usr/bin/env python3
"""After a restore, a late import has a feeder change that the backup lacks, and changes final roll-ups.

dismiss: oak's hold is dismissed before the import.
dropout: oak is below its floor from the restore until after the import. The control of both has neither trigger.
second-restore: the hold is dismissed, and the center is restored again, which the control omits.
"""

import time

from harness import meters, operations, totals
from harness.script import IS_CONTROL, get_variant, run_test

VARIANT = get_variant("dismiss", "dropout", "second-restore", "second-restore-parquet")
EXTENSION = "parquet" if VARIANT.endswith("parquet") else "jsonl"
HAS_DROPOUT = VARIANT == "dropout" and not IS_CONTROL
RESTORES_TWICE = VARIANT.startswith("second-restore")


def get_final_rollups(cluster):
    flags = f"--group-by feeder --feeder f1 --provisional=false --from {cluster.clock.format_start(0)}"
    return {row["period_start"]: row["total_wh"] for row in totals.query_rows(cluster, flags) if row["final"]}


def restore_with_elm(cluster, backup):
    operations.restore_center(cluster, backup)
    cluster.run_command(f"backup import elm.{EXTENSION}")


def test_import(cluster):
    cluster.start_deployment({"elm": 6, "oak": 6}, substations=["s0", "s0"], feeders=["f1", "f2"])
    cluster.run_command("backup create first.backup")
    cluster.run_command("neighborhood update oak --feeder f1")
    totals.require_new_totals(cluster, "oak", 4)
    for name in cluster.members:
        cluster.run_command(f"totals --from 2000-01-01 --neighborhood {name} --included --output {name}.{EXTENSION}")
    time.sleep(7)
    operations.destroy_center(cluster)
    if HAS_DROPOUT:
        cluster.kill_processes("oak-1")
    restore_with_elm(cluster, "first.backup")
    totals.require_new_totals(cluster, "elm", 3)
    if RESTORES_TWICE or (VARIANT == "dismiss" and not IS_CONTROL):
        cluster.run_command("backup dismiss --all")
    before = get_final_rollups(cluster)
    if RESTORES_TWICE and not IS_CONTROL:
        cluster.run_command("backup create second.backup")
        operations.destroy_center(cluster)
        restore_with_elm(cluster, "second.backup")
    cluster.run_command(f"backup import oak.{EXTENSION}")
    if RESTORES_TWICE:
        cluster.run_command("backup dismiss --all", check=False)
    if HAS_DROPOUT:
        meters.start_file_meters(cluster, ["oak-1"])
        totals.require_new_totals(cluster, "oak", 2)
    after = get_final_rollups(cluster)
    changed = [(wh, after.get(start)) for start, wh in before.items() if after.get(start) != wh]
    return changed, f"{len(changed)} of {len(before)} final roll-ups of f1 changed (before, after): {changed}"


run_test(test_import, interval_s=3, cutoff_s=1, deadline_s=2.5)
