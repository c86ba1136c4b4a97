#!/usr/bin/env python3
"""The export is killed during an append, and restarts while or after its day file is moved away.

slow: mv to another disk has opened the file before the restart. In the control the export was stopped by SIGTERM.
rename: the file is moved while the restarted export recovers it. In the control it is moved before the restart.
full: another program fills the disk, and the user moves the file to free space. The control uses SIGTERM.
"""

import contextlib
import signal
import subprocess
import time
from pathlib import Path

from harness import exports
from harness.processes import SetupError
from harness.script import IS_CONTROL, get_variant, run_test
from harness.timing import wait_until

VARIANT = get_variant("slow", "rename", "full")


def move_slowly(cluster):
    """strace delays the first read of mv by 8 s, which stands for the copy of a 4 GB file."""
    (path,) = Path("export").resolve().glob("*.jsonl")
    Path("moved").mkdir()
    delay = "inject=read:delay_enter=8s:when=1"
    with subprocess.Popen(["strace", "-o", "mv.trace", "-P", path, "-e", delay, "mv", path, "moved"]) as move:
        time.sleep(1)
        if move.poll() is not None:
            raise SetupError("mv ended before the restart")
        exports.start_export(cluster)
    if move.returncode:
        raise SetupError(f"mv exited with status {move.returncode}")


def move_during_copy(cluster):
    """strace delays each fsync of the export by 1 s, which stands for the copy of a 4 GB file."""
    leftovers = set(Path("export").glob(".*"))
    process = exports.start_export(cluster)
    process.send_signal(signal.SIGSTOP)
    delay = "inject=fsync:delay_enter=1s"
    with subprocess.Popen(["strace", "-f", "-o", "export.trace", "-e", delay, "-p", str(process.pid)]) as tracer:
        time.sleep(0.5)
        process.send_signal(signal.SIGCONT)
        # The first temporary file is the copy of the day file, or else its index.
        has_copy = wait_until(lambda: set(Path("export").glob(".*-??.json*[0-9]")) - leftovers, 10)
        exports.move_day_files()
        time.sleep(2)
        tracer.terminate()
    if not has_copy:
        raise SetupError("the export did not recover its day file")


def test_move(cluster):
    exports.start_with_large_batch(cluster, "10m")
    if IS_CONTROL and VARIANT != "rename":
        exports.wait_for_export(cluster, 21)
        cluster.stop_processes("export")
    else:
        if VARIANT != "slow":
            exports.wait_for_export(cluster, 21)
            cluster.stop_processes("export")
            cluster.clock.sleep_intervals(8)
            exports.start_export(cluster)
        exports.kill_during_append(cluster)
    if VARIANT == "slow":
        move_slowly(cluster)
    elif VARIANT == "rename" and not IS_CONTROL:
        move_during_copy(cluster)
    else:
        if VARIANT == "full":
            for name in "filler-0", "filler-1":  # A start may free a temporary file.
                with contextlib.suppress(OSError):
                    Path("export", name).write_bytes(bytes(11 << 20))
                exports.start_export(cluster).wait(timeout=10)
        exports.move_day_files()
        for _ in range(3):
            process = exports.start_export(cluster)
            time.sleep(2)
            if process.poll() is None:
                break
        else:
            return True, f"3 starts after the move failed: {cluster.read_log('export')[-1:]}"
    return exports.check_export(cluster)


run_test(test_move, cutoff_s=1, deadline_s=1.9)
