#!/usr/bin/env python3
"""A paused center node delays `status` by 16 s, although CHANGELOG.md says 1 s. The control kills the node instead."""

import signal
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_test


def test_delay(cluster: Cluster) -> tuple[bool, str]:
    cluster.start_deployment({"elm": 6}, center_count=4, lead_s=18)
    cluster.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP, "center-0")
    time.sleep(5)
    durations = {}
    for command in "token list", "status", "node list", "backup create center.backup", "node drain center-0":
        start = time.time()
        cluster.run_command(command)
        durations[command] = round(time.time() - start, 1)
    return max(durations.values()) > 6, f"seconds for each command: {durations}"


run_test(test_delay, cutoff_s=1, deadline_s=1.9)
