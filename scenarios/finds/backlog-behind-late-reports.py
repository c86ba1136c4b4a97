#!/usr/bin/env python3
"""A running meter's source delivers a backlog. The readings of withheld totals wait behind those of final ones.

In the control the meter is also dark until it has the backlog, so that it never tells the fog that it lacks a reading.
"""

from harness import meters, network, totals
from harness.script import IS_CONTROL, get_variant, run_test
from harness.timing import wait_until

VARIANT = get_variant("plain", "short-intervals")
METER, FIRST, END, BACKLOG_END = "elm-1", 2, 6, 22


def write_reading(cluster, meter, index):
    clock = cluster.clock
    line = f"{clock.format_start(index)},{meters.compute_reading(meter, index)},{clock.interval_s},0\n"
    meters.write_input(cluster, meter, line)


def test_backlog(cluster):
    clock = cluster.clock
    cluster.start_servers({"elm": 12}, lead_s=8)
    meters.start_file_meters(cluster, cluster.meters[2:])
    cluster.checked_meters.update(cluster.meters)
    meters.start_meter(cluster, METER)
    meters.start_meter(cluster, "elm-2")
    for index in range(BACKLOG_END + 5):
        clock.sleep_until(index + 1)
        if not FIRST < index < END:  # Only those totals need METER.
            write_reading(cluster, "elm-2", index)
        if index == FIRST and IS_CONTROL:
            network.set_dark_meters(cluster, [METER])
        if index == BACKLOG_END:
            for missed in range(FIRST, BACKLOG_END):
                write_reading(cluster, METER, missed)
            totals.require_published(cluster, END)
            network.set_dark_meters(cluster, [])
        if not FIRST <= index < BACKLOG_END:
            write_reading(cluster, METER, index)
        print(f"[{index + 1}] reports that were too late: {len(cluster.list_events(METER, 'too_late'))}")
    count = totals.count_unpublished(totals.list_totals(cluster, FIRST + 1, END))
    late_count = len(cluster.list_events(METER, "too_late"))
    if wait_until(lambda: not totals.count_unpublished(totals.list_totals(cluster, FIRST + 1, END)), 40):
        print(f"they are published {clock.get_index() - BACKLOG_END - 1:.1f} intervals after the backlog")
    return count, f"{count} of 3 totals are withheld 4 intervals later; {late_count} reports were too late"


run_test(test_backlog, interval_s=2 if VARIANT == "short-intervals" else 6, cutoff_s=0.6, deadline_s=1.6)
