#!/usr/bin/env python3
"""A malformed line or row shifts the reading 412 Wh by one field. The control is malformed without a shift."""

import time

from harness import inputs, meters
from harness.script import IS_CONTROL, run_test


def test_events(cluster):
    cluster.start_servers({"elm": 6}, center_count=1)
    starts = [cluster.clock.format_start(cluster.clock.get_open_index() - count) for count in (3, 2)]
    meters.start_meter(cluster, "elm-1")
    for values in ("0.412,3", "412,3") if IS_CONTROL else ("0,412,3", "3,412,0"):
        meters.write_input(cluster, "elm-1", f"{starts[0]},{values}\n")
    mark = ";" if IS_CONTROL else ","
    rows = f"{starts[0]},0{mark}397,A17", f"{starts[1]},0{mark}412,A17"
    meters.start_meter(cluster, "elm-2", f"--readings {cluster.write_csv('interval_start,kwh,meter,note', rows)}")
    time.sleep(3)
    lines = cluster.read_log("elm-1") + cluster.read_log("elm-2")
    print(*lines, sep="\n")
    leak_count = sum("6m52s" in line or '"412"' in line for line in lines)
    return leak_count, f"{leak_count} of {len(lines)} lines of the output contain the reading (412 s is 6m52s)"


run_test(test_events, **inputs.TIMING)
