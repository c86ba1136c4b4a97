#!/usr/bin/env python3
"""The export is killed during an append of late rows, the moved day file is put back, and one fsync fails.

The control omits the kill, and has the same failed fsync.
"""

import subprocess
import time
from pathlib import Path

from harness import exports
from harness.processes import SetupError
from harness.script import IS_CONTROL, run_test


def run_with_fault(cluster, day_file, fault):
    tracer = [
        "strace",
        "-f",
        "-o",
        "strace.log",
        "-P",
        day_file.resolve(),
        "-e",
        "trace=fsync",
        "-e",
        f"inject={fault}",
    ]
    command = [*tracer, "timeout", "8", cluster.binary, "export", day_file.parent.resolve()]
    print(fault, subprocess.run(command, env=cluster.environment, capture_output=True, text=True))


def test_return(cluster):
    cluster.start_deployment({"elm": 6}, center_count=1)
    Path("moved").mkdir()
    exports.start_export(cluster)
    exports.wait_for_export(cluster, 10)
    day_file = next(Path("export").glob("*.jsonl"))
    day_file.rename("moved/first.jsonl")
    exports.wait_for_export(cluster, 12)
    cluster.stop_processes("export")
    if not IS_CONTROL:
        run_with_fault(cluster, day_file, "fsync:signal=KILL")
        if not list(Path("export").glob(".*.pending")):
            raise SetupError("the kill interrupted no append")
    Path("moved/first.jsonl").rename(day_file)
    size = day_file.stat().st_size
    run_with_fault(cluster, day_file, "fsync:error=EIO:when=1")
    print(f"the day file had {size} bytes, and has {day_file.stat().st_size}")
    exports.start_export(cluster)
    time.sleep(2)
    result = exports.check_export(cluster)
    print(*cluster.read_log("export"), sep="\n")
    return result


run_test(test_return)
