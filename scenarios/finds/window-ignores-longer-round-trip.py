#!/usr/bin/env python3
"""After a backhaul fails over to a link with a round trip of 0.8 s, a backlog drains at 4 operations per round trip.

In the control the link has that round trip since the fog nodes' start.
"""

import asyncio
import contextlib
import threading
import time

from harness import meters, network, totals
from harness.cluster import Cluster
from harness.processes import get_node_address, get_node_number
from harness.script import IS_CONTROL, run_test
from harness.timing import parse_time, wait_until

RETURN_INDEX, MAX_DRAIN_S = 24, 30
CENTER_ADDRESS, CENTER_PORT, PROXY_PORT, DELAY_S = get_node_address("center-0"), 7410, 7510, 0.4
is_delayed = threading.Event()


async def forward_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    loop = asyncio.get_running_loop()
    with contextlib.suppress(OSError):
        while data := await reader.read(65536):
            loop.call_later(DELAY_S * is_delayed.is_set(), writer.write, data)
    loop.call_later(DELAY_S, writer.close)


async def proxy_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    center_reader, center_writer = await asyncio.open_connection(CENTER_ADDRESS, CENTER_PORT)
    await asyncio.gather(forward_bytes(reader, center_writer), forward_bytes(center_reader, writer))


def restart_fogs_behind_proxy(cluster: Cluster) -> None:
    loop = asyncio.new_event_loop()
    loop.run_until_complete(asyncio.start_server(proxy_connection, CENTER_ADDRESS, PROXY_PORT))
    threading.Thread(target=loop.run_forever, daemon=True).start()
    network.run_nft(
        "add chain ip faults proxy { type nat hook output priority -100; }",
        *(
            f"add rule ip faults proxy meta skgid {get_node_number(fog)} tcp dport {CENTER_PORT} "
            f"dnat to {CENTER_ADDRESS}:{PROXY_PORT}"
            for fog in cluster.fogs
        ),
    )
    cluster.stop_processes(*cluster.fogs)
    cluster.start_nodes(*cluster.fogs)


def test_backlog(cluster: Cluster) -> tuple[bool, str]:
    clock, sizes = cluster.clock, dict.fromkeys(("elm", "ash", "oak", "yew", "fir", "box"), 5)
    cluster.start_deployment(sizes, meters.start_line_meters, substations=["s0"] * len(sizes), center_count=1)
    first = clock.get_open_index()
    network.set_dark_meters(cluster, [cluster.members[name][0] for name in sizes])
    if IS_CONTROL:
        is_delayed.set()
    restart_fogs_behind_proxy(cluster)
    clock.sleep_intervals(2)
    is_delayed.set()
    clock.sleep_until(RETURN_INDEX + 0.9)
    network.set_dark_meters(cluster, [])
    returned_at = time.time()
    if not wait_until(lambda: not totals.count_unpublished(totals.list_totals(cluster, first, RETURN_INDEX)), 150, 3):
        return True, "the backlog has not drained after 150 s"
    rows = totals.list_totals(cluster, first, RETURN_INDEX)
    drain_s = max(parse_time(row["settled_at"]) for row in rows) - returned_at
    return drain_s > MAX_DRAIN_S, f"{len(rows)} totals took {drain_s:.0f} s"


# From a cutoff of 5 s on, the timeouts between nodes equal those of the default timing.
run_test(test_backlog, interval_s=6, cutoff_s=5, deadline_s=6)
