#!/usr/bin/env python3
"""A source writes one line of text between its readings. With CONTROL=1 the text has no unit."""
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "../shared/bugs/files/lib")
from cluster import IS_CONTROL, run_test

TEXT = "warning: slow read, got 412" + ("" if IS_CONTROL else " Wh") + ", retrying"


def test_log_line(cluster):
    cluster.set_up({"elm": 10}, lead_s=14)
    first = cluster.first_interval
    for name in cluster.meters[1:]:
        cluster.start_file_meter(name, {first + index: 412 for index in range(4)})
    process = cluster.start_meter("elm-1")
    for interval in range(first, first + 4):
        cluster.wait_for_close(interval)
        if interval == first + 1:
            cluster.write_line("elm-1", TEXT)
        cluster.write_line("elm-1", f"{cluster.format_start(interval)},412,3,0")
    cluster.wait_for_close(first + 4)
    missing_count = sum("elm-1" not in row["included"] for row in cluster.read_totals("elm", first, first + 4).values())
    return missing_count, (f"exit status {process.poll()}, {missing_count} of 4 totals lack the meter; "
                           f"its last output is {cluster.read_log('elm-1')[-1]}")


run_test(test_log_line)
