#!/usr/bin/env python3
"""A comma-separated file of whole Wh has a point as its thousands separator. CONTROL=1 has no separator."""
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "../shared/bugs/files/lib")
import readings
from cluster import IS_CONTROL, format_time, parse_time, run_test

readings.TRUE_WH = 1412


def format_file(times):
    earlier = "".join(f"{format_time(parse_time(times[0]) - 3 * count)},{400 + count}\n" for count in range(12, 0, -1))
    return "interval_start,wh\n" + earlier + "".join(f"{time},{'1412' if IS_CONTROL else '1.412'}\n" for time in times)


run_test(lambda cluster: readings.check_files(cluster, {"point": (format_file, ())}))
