#!/usr/bin/env python3
"""A day file is moved away, later rows create it again, that file is moved away too, and the first is put back.

No file is overwritten. In the control, the export restarts once between the second move and the return.
"""

import time
from pathlib import Path

from harness import exports
from harness.script import IS_CONTROL, run_test


def test_return(cluster):
    cluster.start_deployment({"elm": 6}, center_count=1)
    Path("moved").mkdir()
    exports.start_export(cluster)
    exports.wait_for_export(cluster, 8)
    day_file = next(Path("export").glob("*.jsonl"))
    day_file.rename("moved/first.jsonl")
    exports.wait_for_export(cluster, 12)
    cluster.stop_processes(*cluster.meters)  # The day gets no further rows, as after its last late total.
    time.sleep(4)
    day_file.rename("moved/late.jsonl")
    time.sleep(4)
    cluster.stop_processes("export")
    if IS_CONTROL:
        exports.start_export(cluster)
        time.sleep(2)
        cluster.stop_processes("export")
    Path("moved/first.jsonl").rename(day_file)
    exports.start_export(cluster)
    time.sleep(5)
    print(*cluster.read_log("export"), sep="\n")
    counts = exports.count_rows("export", "moved")
    repeated_count = sum(count > 1 for count in counts.values())
    return repeated_count, f"of {len(counts)} outcomes, {repeated_count} are in two files"


run_test(test_return)
