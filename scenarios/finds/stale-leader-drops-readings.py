#!/usr/bin/env python3
"""Two replicas miss the reset of a forged, scheduled epoch. The meters get it, and then reach only those two."""

import shutil
import signal
from pathlib import Path

from harness import meters, network, rosters, totals
from harness.processes import get_node_address
from harness.script import IS_CONTROL, get_variant, run_test

VARIANT = get_variant(
    "direct", "nat", "direct-restart", "nat-restart", "direct-pause", "nat-pause", "direct-long", "nat-long"
)


def cut_meters(nodes):
    network.run_nft(
        "flush chain ip faults access",
        *(
            f"add rule ip faults access meta l4proto udp ip {side} {get_node_address(node)} drop"
            for node in nodes
            for side in ("saddr", "daddr")
        ),
    )


def test_reset(cluster):
    clock = cluster.clock
    cluster.start_deployment({"elm": 10}, meters.start_line_meters, center_count=1, has_nat="nat" in VARIANT)
    network.run_nft("add chain ip faults access { type filter hook input priority -1; }")
    first, informed, third = cluster.list_replicas("elm")
    stale = [first, third]
    clock.sleep_intervals(2)
    shutil.copytree("authority", "genuine")
    start = clock.get_open_index()
    rosters.apply_change(cluster, "roster rotate elm", start + 7)
    Path("authority").rename("stolen")
    Path("genuine").rename("authority")
    rosters.rotate_certificate(cluster)
    clock.sleep_until(start + 2)
    if not IS_CONTROL:
        network.partition_nodes(stale, [*cluster.centers, informed])
        cut_meters(stale)
        if "pause" in VARIANT:
            cluster.send_signal(signal.SIGSTOP, *stale)
    rosters.apply_change(cluster, "roster reset --all", start + (26 if "long" in VARIANT else 20))
    clock.sleep_until(start + 9, 1.6)
    if not IS_CONTROL:
        cut_meters([informed])
        if "pause" in VARIANT:
            cluster.send_signal(signal.SIGCONT, *stale)
    clock.sleep_until(start + 13)
    if "restart" in VARIANT:
        cluster.kill_processes(*stale)
        cluster.start_nodes(*stale)
    clock.sleep_until(start + (30 if "long" in VARIANT else 15))
    network.remove_partitions()
    cut_meters([])
    clock.sleep_until(end := start + 44)
    rows = totals.list_totals(cluster, start, end - 2)
    bad = [(row["index"] - start, row["status"], row["reported_count"]) for row in rows if len(row["included"]) != 10]
    dropped = [event["reason"] for meter in cluster.meters for event in cluster.list_events(meter, "dropped")]
    print([round(row["delay_s"], 1) for row in rows])
    return bad or dropped, f"{bad=} dropped: {len(dropped)} {set(dropped)}"


run_test(test_reset)
