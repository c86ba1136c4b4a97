#!/usr/bin/env python3
"""A meter drops its true reports for good while the servers' clocks and most meters' are behind.

Every clock except that of elm-1 is an hour behind for six intervals. The control leaves the clocks alone.
"""

from harness import totals
from harness.cluster import Cluster
from harness.processclock import set_clock_offset
from harness.script import IS_CONTROL, run_test

METER = "elm-1"


def test_step_back(cluster: Cluster) -> tuple[int, str]:
    clock = cluster.clock
    cluster.start_deployment({"elm": 5})
    totals.require_new_totals(cluster, "elm", 2)
    names = [name for name in (*cluster.meters, *cluster.centers, *cluster.fogs) if name != METER]
    for offset_s, interval_count in (0 if IS_CONTROL else -3600, 6), (0, 15):
        for name in names:
            set_clock_offset(cluster.processes[name], offset_s)
        clock.sleep_intervals(interval_count)
    has_bug, summary = totals.check_all_published(cluster)
    return has_bug, f"{METER} had dropped {len(cluster.list_events(METER, 'dropped'))} reports, and {summary}"


run_test(test_step_back)
