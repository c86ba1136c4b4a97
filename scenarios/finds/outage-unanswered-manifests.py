#!/usr/bin/env python3
"""After two new epochs and a fog restart, no manifest request gets a reply during a center outage.

Meters therefore never pause. The control omits the second rotation.
"""

from harness import meters, network, rosters, totals
from harness.script import IS_CONTROL, get_variant, run_test

VARIANT = get_variant("no-nat", "nat")


def test_outage(cluster):
    cluster.start_servers({"elm": 24}, has_nat=VARIANT == "nat")
    meters.start_line_meters(cluster, cluster.meters)
    cluster.clock.sleep_until(1.6)
    totals.require_published(cluster, 0)
    rosters.apply_change(cluster, "roster rotate elm", 5)
    cluster.clock.sleep_until(5.6)
    if not IS_CONTROL:
        rosters.apply_change(cluster, "roster rotate elm", 9)
    cluster.clock.sleep_until(12.3)
    for fog in cluster.fogs:
        cluster.kill_processes(fog)
        cluster.start_nodes(fog)
    cluster.clock.sleep_until(12.6)
    cluster.kill_processes(*cluster.centers)
    cluster.clock.sleep_until(18)
    types = []
    with network.open_capture() as capture:
        while cluster.clock.get_index() < 19:
            types.append(network.read_datagram(capture)[1])
    cluster.start_nodes(*cluster.centers)
    cluster.run_command("status --wait", check=False)
    request_count, reply_count = types.count(network.SYNC_REQUEST), types.count(network.SYNC_REPLY)
    return 2 * reply_count < request_count, f"{request_count} sync requests and {reply_count} replies in one interval"


run_test(test_outage, interval_s=8, cutoff_s=1.5, deadline_s=4)
