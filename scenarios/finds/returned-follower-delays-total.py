#!/usr/bin/env python3
"""Behind a NAT, a follower regains the center after 4 intervals, and then takes over from a killed leader.

One of 20 meters is dark. In the control the follower never loses the center.
pause: the follower is stopped with SIGSTOP instead. mesh: no node is killed, and `mesh set` removes the leader.
"""

import signal

from harness import meters, network, totals
from harness.script import IS_CONTROL, get_variant, run_test
from harness.timing import wait_until

VARIANT = get_variant("partition", "pause", "mesh")


def interrupt_follower(cluster):
    def count_reconnections():
        return sum("center=true" in line or '"center":true' in line for line in cluster.read_log("fog-1"))

    if VARIANT == "pause":
        cluster.send_signal(signal.SIGSTOP, "fog-1")
        cluster.clock.sleep_until(6, -0.3)
        cluster.send_signal(signal.SIGCONT, "fog-1")
        return
    network.partition_nodes(["fog-1"], cluster.centers)
    cluster.clock.sleep_until(6, -0.3)
    initial_count = count_reconnections()
    network.remove_partitions()
    wait_until(lambda: count_reconnections() > initial_count, 3.2, 0.1)


def test_takeover(cluster):
    cluster.start_servers({"elm": 20}, fog_count=4 if VARIANT == "mesh" else 3, has_nat=True)
    meters.start_line_meters(cluster, cluster.meters)
    cluster.clock.sleep_until(1.7)
    totals.require_published(cluster, 0)
    network.set_dark_meters(cluster, ["elm-20"])
    if not IS_CONTROL:
        interrupt_follower(cluster)
    cluster.clock.sleep_until(6, 1.5)
    if VARIANT == "mesh":
        cluster.run_command("mesh set s0 --nodes fog-1,fog-2,fog-3")
    else:
        cluster.kill_processes("fog-0")
    cluster.clock.sleep_until(7.8)
    delay_s = totals.list_totals(cluster, 5, 6)[0]["delay_s"]
    return delay_s > cluster.deadline_s, f"total 5 took {delay_s:.1f} s, with a deadline of {cluster.deadline_s} s"


run_test(test_takeover, interval_s=12, cutoff_s=3, deadline_s=8)
