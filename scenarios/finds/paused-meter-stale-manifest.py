#!/usr/bin/env python3
"""A meter is paused while its manifest is in flight, takes it as current after a rotation, and loses its readings.

In the control the pause begins 0.5 s later, after the meter has read the manifest.
"""

import signal
import time

from harness import meters, network, rosters, totals
from harness.processes import SetupError
from harness.script import IS_CONTROL, run_test
from harness.timing import wait_until

METER, EPOCH_START, PAUSE_END = "elm-1", 10, 18


def restart_until_sync_request(cluster):
    """Restarts METER with its link up, and returns once its sync request has reached a fog node."""
    cluster.kill_processes(METER)
    network.set_dark_meters(cluster, [])
    expected = cluster.get_meter_address(METER), network.SYNC_REQUEST
    with network.open_capture() as capture:
        meters.start_meter(cluster, METER)
        if not wait_until(lambda: network.read_datagram(capture) == expected, 6, 0):
            raise SetupError(f"{METER} has sent no sync request")


def test_pause(cluster):
    cluster.start_servers({"elm": 9}, has_nat=True)
    meters.start_line_meters(cluster, cluster.meters)
    cluster.clock.sleep_until(2.8)
    totals.require_published(cluster, 1)
    network.set_dark_meters(cluster, [METER])  # After two intervals without contact, it asks for a manifest.
    cluster.clock.sleep_until(5.3)
    cluster.send_signal(signal.SIGSTOP, *cluster.fogs)  # That delays the reply, as a radio link does.
    restart_until_sync_request(cluster)
    if not IS_CONTROL:
        cluster.send_signal(signal.SIGSTOP, METER)
    cluster.send_signal(signal.SIGCONT, *cluster.fogs)
    time.sleep(0.5)
    cluster.send_signal(signal.SIGSTOP, METER)
    rosters.apply_change(cluster, "roster rotate elm", EPOCH_START)
    cluster.clock.sleep_until(PAUSE_END + 0.5)
    cluster.send_signal(signal.SIGCONT, METER)
    cluster.clock.sleep_until(PAUSE_END + 7)
    totals.require_published(cluster, PAUSE_END + 4)
    lost_count = totals.count_unpublished(totals.list_totals(cluster, 0, PAUSE_END + 5))
    return lost_count, f"{lost_count} totals are not published; dropped: {cluster.list_reasons(METER, 'dropped')}"


run_test(test_pause, interval_s=3, cutoff_s=1, deadline_s=2.7)
