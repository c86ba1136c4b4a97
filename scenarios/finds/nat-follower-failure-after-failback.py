#!/usr/bin/env python3
"""Behind a NAT, one failed follower delays a total by over 3 s if the primary was down in the previous interval.

In the control the primary is never down.
"""

from harness import meters, network, totals
from harness.processes import SetupError
from harness.script import IS_CONTROL, run_test

SPEEDUP = 3


def test_failure(cluster):
    cluster.start_servers({"elm": 10}, has_nat=True)
    meters.start_line_meters(cluster, cluster.meters)
    cluster.clock.sleep_until(0.95)
    network.set_dark_meters(cluster, ["elm-1"])  # Each total then waits for the cutoff.
    primary, follower, _ = cluster.list_replicas("elm")
    if not IS_CONTROL:
        cluster.kill_processes(primary)
        cluster.clock.sleep_until(1.6)
        cluster.start_nodes(primary)
    cluster.clock.sleep_until(2, 40 / SPEEDUP)
    totals.require_published(cluster, 0)
    if "1 with all replicas" not in cluster.run_command("status", check=False).stdout:
        raise SetupError("the primary has not returned")
    cluster.kill_processes(follower)
    cluster.clock.sleep_until(2.9)
    added_s = (totals.list_totals(cluster, 1, 2)[0]["delay_s"] - cluster.cutoff_s) * SPEEDUP
    return added_s > 4, f"the failure of {follower} added {added_s:.1f} s at the default timing, expected at most 3"


run_test(test_failure, interval_s=120 // SPEEDUP, cutoff_s=45 / SPEEDUP, deadline_s=120 / SPEEDUP)
