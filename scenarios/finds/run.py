#!/usr/bin/env python3
"""Runs bug reproductions, each in its own network, mount and PID namespaces.

The exit status is 0 if all print OK, 1 if one shows its bug, and 2 if one ends without a verdict.
"""

import argparse
import os
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import binaries

DIRECTORY = Path(__file__).resolve().parent
# The script becomes process 1, so its exit ends every process that it has started.
# With its own /proc, a process ID names the same process there as in a signal.
UNSHARE = ["unshare", "--net", "--mount-proc", "--pid", "--fork", "--kill-child"]
MOUNT_TMPFS = ["sh", "-c", 'mount -t tmpfs tmpfs "$PWD" && cd "$PWD" && exec "$@"', "sh"]


def read_source(name):
    return (DIRECTORY / f"{name}.py").read_text()


def list_runs(selector):
    """Returns (name, variant) for NAME:VARIANT, or for each variant of NAME."""
    name, _, variant = selector.partition(":")
    call = re.search(r"get_variant\(([^)]*)\)", read_source(name))
    variants = re.findall(r'"(.*?)"', call[1]) if call and not variant else [variant]
    return [(name, variant) for variant in variants]


def run_script(name, variant, environment, options):
    """Prints the verdict of one run, and returns its exit status."""
    label = f"{name}:{variant}" if variant else name
    log_path = options.output / f"{label}{'.control' if options.control else ''}.log"
    command = [sys.executable, "-B", "-u", DIRECTORY / f"{name}.py"]
    with tempfile.TemporaryDirectory() as mount_point, log_path.open("w") as log:
        subprocess.run(
            UNSHARE + ([] if options.keep else MOUNT_TMPFS) + command,
            cwd=tempfile.mkdtemp(prefix=f"{name}-", dir=options.output) if options.keep else mount_point,
            env=dict(environment, VARIANT=variant),
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
        )
    last_line = log_path.read_text().rstrip().rpartition("\n")[2]
    status = {"OK": 0, "BUG": 1}.get(last_line.partition(":")[0], 2)
    print(f"{label} {'ERROR: ' if status == 2 else ''}{last_line}", flush=True)
    return status


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("selectors", nargs="*", metavar="NAME[:VARIANT]", help="scripts to run (default: all)")
    parser.add_argument("--control", action="store_true", help="leave out the trigger of each bug")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="number of concurrent runs")
    parser.add_argument("--output", type=Path, default=binaries.REPOSITORY / "runs/finds", help="directory for logs")
    parser.add_argument("--keep", action="store_true", help="also keep each cluster's files in the output directory")
    options = parser.parse_args()
    selectors = options.selectors or sorted(path.stem for path in DIRECTORY.glob("*-*.py"))
    runs = [run for selector in selectors for run in list_runs(selector)]
    environment = dict(os.environ, FOGSUM=binaries.find_binary(), CONTROL=str(int(options.control)))
    if any("PREVIOUS_BINARY" in read_source(name) for name, _ in runs):
        environment["FOGSUM_PREVIOUS"] = binaries.find_previous_binary()
    options.output.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        return max(pool.map(lambda run: run_script(*run, environment, options), runs))


if __name__ == "__main__":
    sys.exit(main())
