#!/usr/bin/env python3
"""Meter 1 of each neighborhood reads the input of one case, and the others report 0. CONTROL=1 omits each trigger."""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "../shared/bugs/files/lib")
from cluster import IS_CONTROL, run_test

INTERVAL_COUNT = 10
CASES = os.environ.get("CASES", "obis,scale,estimate,gaps,note,cost,ramp,idle").split(",")
HEADERS = {
    "obis": "read_at,import kWh,export kWh,duration_s,outage_s" if IS_CONTROL else
            "read_at,import 1.8.0 kWh,export 2.8.0 kWh,duration_s,outage_s",
    "scale": f"interval_start,energy ({'' if IS_CONTROL else '0.01 '}kWh),duration_s,outage_s",
    "idle": "read_at,import_wh,export_wh,duration_s,outage_s",
}
FILE_COLUMNS = {"note": "wh,note", "cost": "kwh,cost"}


def generate_row(case, index):
    """Returns the text after the time, and the true Wh or None."""
    if case == "obis":
        return f"{5000 + 2 * index},0,3,0", 2000
    if case == "scale":
        return "41,3,0", 410
    if case == "idle":  # The first sample has a failed read of the export register.
        return f"{5_000_000 + 412 * index},{700_000 if index >= 0 or IS_CONTROL else 0},3,0", 412
    if case == "estimate" and -50 <= index < -47:  # 250 Wh are divided among three intervals.
        return ("83.33" if IS_CONTROL else "83.333"), 83
    if case == "gaps" and index in ((2, 4, 5) if IS_CONTROL else (2, 4, 5, 6)):
        return "", None
    if case == "note":  # Two rows have a status code as their note.
        return "412," + (("E17" if IS_CONTROL else "17") if index in (-50, -40) else ""), 412
    if case == "cost":  # One row has a decimal comma, and no cost.
        return ("1,412" if index == 3 and not IS_CONTROL else "1.412,0.35"), 1412
    if case == "ramp":  # The morning of a workshop.
        wh = 2000 if index < -4 else 20_000 + 1500 * (index + 4) - 2000 * (index == 8 or IS_CONTROL and index == 4)
        return str(wh), wh
    return "412", 412


def test_input(cluster):
    cluster.set_up(dict.fromkeys(CASES, 10), lead_s=12 + len(CASES))
    first = cluster.first_interval
    for name in cluster.meters:
        case, number = name.split("-")
        if number != "1":
            cluster.start_file_meter(name, {first + index: 0 for index in range(INTERVAL_COUNT)})
        elif case in HEADERS:
            cluster.start_meter(name, *["--register"] * (case != "scale"))
            cluster.write_line(name, HEADERS[case])
        else:
            with open(f"{case}.csv", "w") as file:
                file.write(f"interval_start,{FILE_COLUMNS.get(case, 'wh')}\n")
                file.writelines(f"{cluster.format_start(first + index)},{generate_row(case, index)[0]}\n"
                                for index in range(INTERVAL_COUNT - 96, INTERVAL_COUNT))
            cluster.start_meter(name, "--readings", f"{case}.csv")
    for index in range(-1, INTERVAL_COUNT):
        cluster.wait_for_close(first + index)
        for case in set(CASES) & set(HEADERS):
            cluster.write_line(f"{case}-1", f"{cluster.format_start(first + index + (case != 'scale'))},{generate_row(case, index)[0]}")
    cluster.wait_for_close(first + INTERVAL_COUNT)
    failures = []
    for case in CASES:
        rows = cluster.read_totals(case, first, first + INTERVAL_COUNT).values()
        actual = [row["total_wh"] if f"{case}-1" in row["included"] else None for row in rows]
        pairs = [(wh, generate_row(case, index)[1]) for index, wh in enumerate(actual)]
        status = cluster.processes[f"{case}-1"].poll()
        print(case, actual, "exit status", status, cluster.read_log(f"{case}-1")[-1] if status else
              [event["reason"] for event in cluster.read_events(f"{case}-1", "refused")][:2])
        if wrong := [pair for pair in pairs if pair[0] not in (None, pair[1])]:
            failures.append(f"{case}: {len(wrong)} wrong totals, such as (total_wh, expected) {wrong[0]}")
        elif case not in ("obis", "scale", "cost") and (count := sum(a != b for a, b in pairs[3 * (case == "idle"):])):
            failures.append(f"{case}: {count} true readings are refused")
    return failures, "; ".join(failures) or "every total is as expected"


run_test(test_input)
