"""Runs `fogsum export` for one neighborhood into the directory export, and checks its day files."""

import collections
import json
import shutil
import subprocess
import time
from pathlib import Path

from .processes import SetupError
from .timing import wait_until
from .totals import list_totals


def count_rows(*directories):
    """Returns the number of complete rows for each interval."""
    texts = [path.read_text() for directory in directories for path in Path(directory).glob("*.jsonl")]
    return collections.Counter(json.loads(line)["interval"] for text in texts for line in text.split("\n")[:-1])


def start_export(cluster, **popen_options):
    return cluster.start_process("export", "export export", **popen_options)


def wait_for_export(cluster, index):
    if not wait_until(lambda: cluster.clock.first_interval + index in count_rows("export"), 70):
        raise SetupError(f"the export lacks interval {index} after 70 s")


def start_with_large_batch(cluster, disk_size):
    """Starts a cluster, and returns an export to a tmpfs whose next batch has many rows, as in a large fleet."""
    Path("export").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={disk_size},mode=700", "tmpfs", "export"], check=True)
    cluster.start_deployment({"elm": 6}, center_count=1)
    start_export(cluster)
    wait_for_export(cluster, 1)
    cluster.stop_processes("export")
    cluster.clock.sleep_until(23)
    return start_export(cluster)


def get_export_size():
    return sum(path.stat().st_size for path in Path("export").glob("*.jsonl"))


def read_progress():
    return {path: path.read_bytes() for path in Path("export").glob("[ic]*.json")}


def kill_during_append(cluster):
    """Kills the export as soon as its file grows, until that happens before the index is replaced."""
    for _ in range(50):
        size, progress, deadline = get_export_size(), read_progress(), time.time() + 10
        while get_export_size() == size and time.time() < deadline:
            pass
        cluster.kill_processes("export")
        if get_export_size() > size and read_progress() == progress:
            return
        cluster.clock.sleep_intervals(3)
        start_export(cluster)
    raise SetupError("none of 50 kills interrupted an append")


def enlarge_disk():
    subprocess.run(["mount", "-o", "remount,size=10m", "export"], check=True)


def move_day_files():
    Path("moved").mkdir()
    for path in Path("export").glob("*.jsonl"):
        shutil.move(path, "moved")


def check_export(cluster):
    """Returns (has_bug, summary). The present and the moved files must have each final outcome once."""
    end = cluster.clock.get_open_index() + 1
    wait_for_export(cluster, end)
    intervals = [row["interval"] for row in list_totals(cluster, 0, end) if row["final"]]
    time.sleep(3)
    counts = count_rows("export", "moved")
    absent_count = sum(counts[interval] == 0 for interval in intervals)
    repeated_count = sum(counts[interval] > 1 for interval in intervals)
    summary = f"of {len(intervals)} final outcomes, the files lack {absent_count} and repeat {repeated_count}"
    return absent_count or repeated_count, summary
