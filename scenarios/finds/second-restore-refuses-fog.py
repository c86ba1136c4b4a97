#!/usr/bin/env python3
"""Fog nodes are refused by the only center after a second restore.

same: the second restore repeats the first one's --stopped-at, and no administrative command follows for 20 s.
fast: the center's clock is 45 s ahead at the first restore, and right at the second. The fog nodes are stopped from
before the second restore until 50 s after the first.
slow: the center's clock is right at the first restore, and 45 s behind at the second, until it is corrected. The fog
nodes are stopped meanwhile.
The control leaves the clocks alone, and gives each restore its own --stopped-at.
"""

import time

from harness import operations, totals
from harness.processclock import set_clock_offset
from harness.script import IS_CONTROL, get_variant, run_test
from harness.timing import format_time


def restore_center(cluster, stopped_at, offset_s):
    cluster.run_command(
        f"center restore center.backup --config deployment/center-0/config.yaml --stopped-at {format_time(stopped_at)}"
    )
    cluster.start_process("center-0", "center --config deployment/center-0/config.yaml")
    set_clock_offset(cluster.processes["center-0"], 0 if IS_CONTROL else offset_s)


def count_refusals(cluster):
    return sum("restored later" in line for fog in cluster.fogs for line in cluster.read_log(fog))


def test_second_restore(cluster):
    variant = get_variant("same", "fast", "slow")
    cluster.start_deployment({"elm": 5}, center_count=1)
    cluster.run_command("backup create center.backup")
    operations.destroy_center(cluster)
    time.sleep(2)
    stopped_at = time.time()
    restore_center(cluster, stopped_at, 45 if variant == "fast" else 0)
    cluster.create_token()
    time.sleep(12)
    operations.destroy_center(cluster)
    if variant != "same":
        cluster.stop_processes(*cluster.fogs)
    time.sleep(2)
    is_repeated = variant != "fast" and not IS_CONTROL
    restore_center(cluster, stopped_at if is_repeated else time.time(), -45 if variant == "slow" else 0)
    if variant == "same":
        time.sleep(20)
        print(cluster.run_command("status", check=False).stdout)
    cluster.create_token()
    set_clock_offset(cluster.processes["center-0"], 0)
    if variant != "same":
        time.sleep(max(0, stopped_at + 50 - time.time()) if variant == "fast" else 0)
        cluster.start_nodes(*cluster.fogs)
    has_totals = totals.wait_for_publication(cluster, "elm", cluster.clock.get_open_index(), 2, timeout_s=50)
    print(cluster.run_command("status", check=False).stdout)
    count = count_refusals(cluster)
    return count or not has_totals, f"new totals: {bool(has_totals)}; the fog nodes logged {count} refusals"


run_test(test_second_restore)
