#!/usr/bin/env python3
"""A readings file splits an interval into several rows, which add up to TRUE_WH. CONTROL=1 has one row per interval."""
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "../shared/bugs/files/lib")
from cluster import IS_CONTROL, format_time, parse_time, run_test
from readings import TRUE_WH, check_files


def format_file(times, history_count, parts_by_index):
    """Returns history_count earlier rows and those of times. An interval lasts 3 s, and a part 1 s."""
    first, rows = parse_time(times[0]), []
    for index in range(-history_count, len(times) - 1):
        parts = [TRUE_WH] if IS_CONTROL else parts_by_index.get(index, [TRUE_WH])
        rows += [f"{format_time(first + 3 * index + offset)},{wh}\n" for offset, wh in enumerate(parts)]
    return "interval_start,wh\n" + "".join(rows)


run_test(lambda cluster: check_files(cluster, {
    "split": (lambda times: format_file(times, 0, {1: [150, 262]}), ()),
    "thirds": (lambda times: format_file(times, 768, dict.fromkeys(range(4), [137, 137, 138])), ()),
}))
