#!/usr/bin/env python3
"""Behind a NAT, one lost report omits a meter if the followers cannot pass its retries to the leader.

The link loses 12% of the datagrams. The leader, the center and all meters are healthy.
VARIANT=stale (default): both followers reach the leader and the meters but not the center, and a new epoch begins.
  CONTROL=1 leaves their link to the center up.
VARIANT=dead: both followers are stopped. CONTROL=1 stops only one.
"""
import datetime
import os
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from core_cluster import IS_CONTROL, run_scenario

DEADLINE_S = 3.6
TOTAL_COUNT = 14


def run_test(cluster):
    cluster.create_deployment({"elm": 40}, center_count=1)
    cluster.run_command("mesh", "set", "--all", "--nat")
    cluster.sleep_intervals(2)
    cluster.enable_nat(1000)
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input="""table ip loss {
        chain input { type filter hook input priority 9; meta l4proto udp numgen random mod 100 < 12 drop; }
    }""")
    first = cluster.get_open_interval() + 5
    if os.environ.get("VARIANT", "stale") == "dead":
        cluster.stop_processes(*(["fog-1"] if IS_CONTROL else ["fog-1", "fog-2"]))
    else:
        if not IS_CONTROL:
            cluster.block_backhaul(["fog-1", "fog-2"], blocks_peers=False)
        cluster.sign_and_apply(cluster.plan_proposal(first, "roster", "rotate", "elm"))
    cluster.sleep_until(first + TOTAL_COUNT + 2)
    rows = cluster.get_totals(first, first + TOTAL_COUNT)
    cluster.print_totals(rows)
    cluster.print_delays(rows)
    omitted_count = sum(len(row.get("missing_meters") or []) for row in rows.values())
    late_count = sum(
        not row.get("settled_at") or datetime.datetime.fromisoformat(row["settled_at"].replace("Z", "+00:00")).timestamp()
        > (interval + 1) * cluster.interval_s + DEADLINE_S for (_, interval), row in rows.items())
    return omitted_count > 5, (f"{TOTAL_COUNT} totals lack {omitted_count} of {40 * TOTAL_COUNT} readings of live meters; "
                               f"{late_count} were not published by the deadline")


run_scenario(run_test, interval_s=4, cutoff="1350ms", deadline="3600ms", separates_groups=True)
