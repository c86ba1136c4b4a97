#!/usr/bin/env python3
"""The export is killed during an append, its disk is full, and its day file is moved to another disk.

A reader such as `tail -f` still has the file open, so the removal of the link frees no space.
In the control nothing has it open.
"""

import contextlib
import subprocess
from pathlib import Path

from harness import exports
from harness.script import IS_CONTROL, run_test


def test_move(cluster):
    exports.start_with_large_batch(cluster, "1m")
    exports.kill_during_append(cluster)
    while any(path.stat().st_size for path in Path("export").glob(".index-*")):  # Its removal would free a block.
        cluster.clock.sleep_intervals(3)
        exports.start_export(cluster)
        exports.kill_during_append(cluster)
    print(sorted(Path("export").iterdir()), exports.read_progress(), exports.get_export_size())
    with contextlib.suppress(OSError):
        Path("export/filler").write_bytes(bytes(2 << 20))
    with contextlib.nullcontext() if IS_CONTROL else next(Path("export").glob("*.jsonl")).open():
        exports.move_day_files()
        with contextlib.suppress(subprocess.TimeoutExpired):
            exports.start_export(cluster).wait(timeout=4)
        cluster.stop_processes("export")
        print(cluster.read_log("export")[-1:], sorted(Path("export").iterdir()))
    Path("export/filler").unlink()
    exports.start_export(cluster)
    return exports.check_export(cluster)


run_test(test_move, cutoff_s=1, deadline_s=1.9)
