#!/usr/bin/env python3
"""A closure that precedes the scheduled routine renewal cannot be cancelled.

CONTROL=1 omits the renewal.
"""
import os, re, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from tools_cluster import *


def run_scenario():
    cluster = Cluster(interval_seconds=1)
    cluster.create_deployment({"elm": (10, 0), "oak": (10, 1)})
    cluster.wait_intervals(3)
    if not IS_CONTROL:
        cluster.change_rosters("renewal", "roster renew", lead_intervals=172800)
    cluster.wait_intervals(110)  # Every meter installs the renewal, and uploads its next key.
    cluster.change_rosters("closure", "neighborhood close oak", ["closure:oak"], 172800)
    for interval_count in range(10, 131, 10):  # docs/grid.md allows 96 intervals for the uploads.
        cluster.wait_intervals(10)
        result = cluster.run_command("roster cancel oak --from 20s --output cancel.proposal", check=False, verbose=True)
        if result.returncode == 0:
            break
    else:
        for command in "roster rotate oak --cancel-scheduled", "roster rotate oak", "roster reset oak --cancel-scheduled":
            cluster.run_command(f"{command} --from 20s --output other.proposal", check=False, verbose=True)
        cluster.print_rows()
        return 1, f"BUG: the closure cannot be cancelled after {interval_count} intervals: {result.text}"
    cluster.sign_proposal("cancel", re.findall(r"exception (\S+)", result.text))
    cluster.run_command("roster apply cancel.signed")
    if not cluster.wait_for_publication(["elm", "oak"], 60, cluster.get_open_interval() + 12):
        return 1, "BUG: no total follows the cancellation"
    return 0, "OK: the closure is cancelled, and totals continue"


run_main(run_scenario)
