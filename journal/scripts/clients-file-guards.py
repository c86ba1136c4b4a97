#!/usr/bin/env python3
"""One irregular row defeats a check of a readings file. CONTROL=1 has no such row."""
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "../shared/bugs/files/lib")
from cluster import IS_CONTROL, run_test

INTERVAL_COUNT, TRUE_WH = 5, 412


def test_files(cluster):
    cluster.set_up(dict.fromkeys(("hourly", "register", "spring"), 10), lead_s=15)
    first = cluster.first_interval

    def format_rows(indexes, get_wh=lambda index: TRUE_WH):
        return "".join(f"{cluster.format_start(first + index)},{get_wh(index)}\n" for index in indexes)

    rows_by_case = {
        "hourly": format_rows(range(-30, -16)) + format_rows(
            [index for index in range(-16, 5, 4) if IS_CONTROL or index != -4], lambda index: 4 * TRUE_WH),
        "register": format_rows(range(-90, 5), lambda index: 120_000 + TRUE_WH * index if IS_CONTROL or index != -50 else 0),
        "spring": "".join(f"2026-03-29 02:{minute:02},\n" for minute in (0, 15, 30, 45) if not IS_CONTROL) + format_rows(range(-87, 5)),
    }
    for name in cluster.meters:
        case, number = name.split("-")
        if number != "1":
            cluster.start_file_meter(name, {first + index: TRUE_WH for index in range(INTERVAL_COUNT)})
            continue
        with open(f"{case}.csv", "w") as file:
            file.write("interval_start,wh\n" + rows_by_case[case])
        cluster.start_meter(name, "--readings", f"{case}.csv", "--time-zone", "Europe/Amsterdam")
    cluster.wait_for_close(first + INTERVAL_COUNT)
    failures = []
    for case in rows_by_case:
        rows = cluster.read_totals(case, first, first + INTERVAL_COUNT).values()
        if wrong := [row["total_wh"] for row in rows if row["total_wh"] != TRUE_WH * len(row["included"])]:
            failures.append(f"{case}: total_wh is {wrong}, expected {10 * TRUE_WH}")
    if cluster.processes["spring-1"].poll() is not None:
        failures.append(cluster.read_log("spring-1")[-1])
    return failures, "; ".join(failures) or "no total is wrong"


run_test(test_files)
