#!/usr/bin/env python3
"""The reader of a meter's standard output closes its pipe. With CONTROL=1 it only stops reading.

VARIANT=ignored starts the meter with SIGPIPE ignored, as systemd does.
"""
import os
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "../shared/bugs/files/lib")
from cluster import IS_CONTROL, run_test

PREFIX = ("env", "--ignore-signal=PIPE") if os.environ.get("VARIANT") == "ignored" else ()


def test_closed_pipe(cluster):
    cluster.set_up({"elm": 10}, lead_s=14)
    first = cluster.first_interval
    for name in cluster.meters[1:]:
        cluster.start_file_meter(name, {first + index: 412 for index in range(5)})
    process = cluster.start_meter("elm-1", "--readings", "meters/elm-2.csv", stdout=subprocess.PIPE, prefix=PREFIX)
    cluster.wait_for_close(first, 2)
    if not IS_CONTROL:
        process.stdout.close()
    cluster.wait_for_close(first + 5)
    missing_count = sum("elm-1" not in row["included"] for row in cluster.read_totals("elm", first, first + 5).values())
    return missing_count, f"the meter's exit status is {process.poll()}, and {missing_count} of 5 totals lack it"


run_test(test_closed_pipe)
