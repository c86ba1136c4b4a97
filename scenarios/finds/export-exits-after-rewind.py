#!/usr/bin/env python3
"""The center stops for 25 s while an export repairs a day file with NUL bytes, or afterwards in the control."""

import os
import time
from pathlib import Path

from harness import exports
from harness.script import IS_CONTROL, run_test
from harness.timing import wait_until


def test_rewind(cluster):
    cluster.start_deployment({"elm": 6}, center_count=1)
    exports.start_export(cluster)
    exports.wait_for_export(cluster, 3)
    cluster.stop_processes("export")
    path = min(Path("export").glob("*.jsonl"))
    path.write_bytes(path.read_bytes().replace(b"\n", b"\n" + bytes(100 << 20), 1))
    names = set(os.listdir("export"))
    process = exports.start_export(cluster)
    wait_until(lambda: set(os.listdir("export")) != names, 30, 0.001)
    time.sleep(10 if IS_CONTROL else 0)
    cluster.kill_processes("center-0")
    time.sleep(25)
    status = process.poll()
    cluster.start_nodes("center-0")
    cluster.run_command("status --wait", check=False)
    return status is not None, f"the export's exit status is {status}"


run_test(test_rewind, cutoff_s=1, deadline_s=1.9)
