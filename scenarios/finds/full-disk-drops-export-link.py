#!/usr/bin/env python3
"""The export is killed during an append, and its day file is moved to a directory on the same disk, which is full.

One start fails for lack of space. The user then frees space, and starts the export again.
In the control the space is freed before the first start.
"""

import contextlib
import subprocess
from pathlib import Path

from harness import exports
from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_test


def test_move(cluster: Cluster) -> tuple[int, str]:
    Path("disk").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=10m", "tmpfs", "disk"], check=True)
    for name in "export", "moved":
        Path("disk", name).mkdir(mode=0o700)
        Path(name).symlink_to(Path("disk", name))
    cluster.start_deployment({"elm": 6}, center_count=1)
    exports.start_export(cluster)
    exports.wait_for_export(cluster, 1)
    cluster.stop_processes("export")
    cluster.clock.sleep_until(12)
    exports.start_export(cluster)
    exports.kill_during_append(cluster)
    while any(path.stat().st_size for path in Path("export").glob(".index-*")):  # Its removal would free a block.
        cluster.clock.sleep_intervals(3)
        exports.start_export(cluster)
        exports.kill_during_append(cluster)
    for path in Path("export").glob("*.jsonl"):
        path.rename(Path("moved", path.name))
    if not IS_CONTROL:
        with contextlib.suppress(OSError):
            Path("disk/filler").write_bytes(bytes(11 << 20))
        exports.start_export(cluster).wait(timeout=10)
        print(cluster.read_log("export")[-1:], sorted(Path("export").iterdir()))
        Path("disk/filler").unlink()
    exports.start_export(cluster)
    return exports.check_export(cluster)


run_test(test_move, cutoff_s=1, deadline_s=1.9)
