#!/usr/bin/env python3
"""Many rows of a file are refused for an unquoted comma, and the others have that comma too.

In elm it separates thousands, before an omitted note. In oak it is a decimal mark in all rows but the first,
before an omitted cost. The control has no comma within a number.
"""

from harness import inputs
from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_test

NET_WH = (412, 1412, 1250, -1300, -1420, -1510, -1205, 2105)
IMPORT_WH = (412, 413, 410, 1500, 387, 395, 620, 401)


def test_files(cluster: Cluster) -> tuple[list[str], str]:
    net_rows = [
        (index, ",".join(str(wh) if IS_CONTROL else f"{wh:,}" for wh in (max(net_wh, 0), max(-net_wh, 0))))
        for index, net_wh in enumerate(NET_WH)
    ]
    import_rows = [
        (index, str(wh / 1000).replace(".", "." if IS_CONTROL else ",")) for index, wh in enumerate(IMPORT_WH)
    ]
    import_rows[0] = (0, "0.412,0.12")
    cases = {
        "elm": inputs.Case("interval_start,import_wh,export_wh,note", net_rows, get_true_wh=NET_WH.__getitem__),
        "oak": inputs.Case("interval_start,kwh,cost", import_rows, get_true_wh=IMPORT_WH.__getitem__),
    }
    return inputs.check_cases(cluster, cases, len(NET_WH))


run_test(test_files, **inputs.TIMING)
