#!/usr/bin/env python3
"""The meter behind a P1 port is replaced. Both have a few Wh of export from their factory test, or 0 in the control."""

import time

from harness import inputs, meters, totals
from harness.processes import SetupError
from harness.script import IS_CONTROL, run_test

OLD_EXPORT_WH, NEW_EXPORT_WH = (0, 0) if IS_CONTROL else (19, 7)


def compute_checksum(data):
    checksum = 0
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (0xA001 if checksum & 1 else 0)
    return checksum


def format_telegram(unix_s, import_wh, export_wh, equipment_id):
    timestamp = time.strftime("%y%m%d%H%M%SW", time.gmtime(unix_s + 3600))
    registers = {"1.8.1": import_wh[0], "1.8.2": import_wh[1], "2.8.1": export_wh, "2.8.2": 0}
    lines = ["/TST5\\2TEST-0001", "", "1-3:0.2.8(50)", f"0-0:1.0.0({timestamp})", f"0-0:96.1.1({equipment_id})"]
    lines += [f"1-0:{code}({wh / 1000:010.3f}*kWh)" for code, wh in registers.items()]
    text = "\r\n".join([*lines, "0-0:96.7.21(00003)", "0-0:96.7.9(00001)", "1-0:32.7.0(231.0*V)", "!"])
    return f"{text}{compute_checksum(text.encode()):04X}\r\n"


def send_telegrams(cluster, end, import_wh, tariff, export_wh, equipment_id):
    while cluster.clock.get_open_index() < end:
        time.sleep(0.201 - time.time() % 0.2)
        import_wh[tariff] += 2
        meters.write_input(cluster, "elm-1", format_telegram(time.time(), import_wh, export_wh, equipment_id))


def test_replacement(cluster):
    inputs.start_neighborhoods(cluster, ["elm"])
    meters.start_meter(cluster, "elm-1", "--p1 -")
    old_import_wh = [5_400_000, 6_100_000]
    send_telegrams(cluster, 2, old_import_wh, 1, OLD_EXPORT_WH, "4F4C44")
    send_telegrams(cluster, 5, old_import_wh, 0, OLD_EXPORT_WH, "4F4C44")
    if len(cluster.list_events("elm-1", "acked")) < 3:
        raise SetupError("fewer than 3 readings were acked before the replacement")
    send_telegrams(cluster, 22, [120, 95], 0, NEW_EXPORT_WH, "4E4557")
    included_count = sum("elm-1" in row["included"] for row in totals.list_totals(cluster, 8, 20))
    print(cluster.list_reasons("elm-1", "refused"))
    return included_count == 0, f"the meter is in {included_count} of 12 totals after the replacement"


run_test(test_replacement, **inputs.TIMING)
