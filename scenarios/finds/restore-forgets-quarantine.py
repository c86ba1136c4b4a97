#!/usr/bin/env python3
"""A restore forgets a quarantine that began after its backup, so that meter spoils every total of the outage.

The reports of elm-12 are wrong once the file `faulty` exists. Every other process is unchanged.
conformance: it is the Python meter, which ignores requests during the outage, and so has no backlog at the fog.
go: it is `fogsum meter`, built with a wrong mask.
The control takes the backup after the quarantine. Its outage and restore are the same.
"""

import itertools
import json
import subprocess
import sys
import threading
import time
from pathlib import Path

from harness import binaries, meters, operations, totals
from harness.processes import SetupError
from harness.script import IS_CONTROL, get_variant, run_test
from harness.timing import format_time, wait_until

FAULTY_METER, OUTAGE_INTERVALS = "elm-12", 8
FAULTY_PROGRAM = """
import os, main, schemes
for scheme in [value for value in vars(schemes).values() if "encrypt_reading" in getattr(value, "__dict__", {})]:
    def encrypt_reading(self, mask_input, reading_wh, original=scheme.encrypt_reading):
        is_faulty = isinstance(mask_input, int) and os.path.exists("faulty")
        return original(self, mask_input, reading_wh + is_faulty * 2**40)
    scheme.encrypt_reading = encrypt_reading
main.main()
"""


def register_meters(cluster, names, register_go_meters):
    register_go_meters([name for name in names if name != FAULTY_METER])
    root_id = cluster.run_command("authority root id authority/root.yaml").stdout.strip()
    with open(f"{FAULTY_METER}.log", "ab") as log:
        cluster.processes[FAULTY_METER] = subprocess.Popen(
            [sys.executable, "-B", "-c", FAULTY_PROGRAM, root_id, "meters/deployment.yaml", "routes/elm.route"],
            env={"PYTHONPATH": str(binaries.REPOSITORY / "conformance")},
            stdin=subprocess.PIPE,
            stdout=log,
            stderr=log,
            bufsize=0,
        )
    wait_until(lambda: cluster.read_log(FAULTY_METER), 20)
    cluster.public_keys[FAULTY_METER] = cluster.read_log(FAULTY_METER)[0]
    cluster.run_command(f"authority register authority {cluster.write_keys([FAULTY_METER])} --manufacturer trial")


def start_meters(cluster, names):
    def write_readings():
        for index in itertools.count():
            cluster.clock.sleep_until(index + 1, 0.1)
            line = f"{cluster.clock.first_interval + index} 100 {cluster.clock.interval_s}\n"
            meters.write_input(cluster, FAULTY_METER, line)

    meters.start_file_meters(cluster, [name for name in names if name != FAULTY_METER])
    cluster.run_command("status --wait")
    meters.write_input(cluster, FAULTY_METER, "\n")
    threading.Thread(target=write_readings, daemon=True).start()


def build_faulty_meter():
    path = binaries.REPOSITORY / "meter/reporter.go"
    source = path.read_text().replace(
        "makeKey(e.getID())), interval, wh)", "makeKey(e.getID())), interval+getFault(), wh)"
    )
    fault = 'func getFault() uint32 { if _, err := os.Stat("faulty"); err != nil { return 0 }; return 99999 }\n'
    Path("reporter.go").write_text(source.replace("import (", 'import (\n"os"', 1) + fault)
    Path("overlay.json").write_text(json.dumps({"Replace": {str(path): str(Path("reporter.go").resolve())}}))
    command = [
        "go",
        "build",
        "-overlay",
        Path.cwd() / "overlay.json",
        "-o",
        Path.cwd() / "faulty-meter",
        "./cmd/fogsum",
    ]
    subprocess.run(command, cwd=binaries.REPOSITORY, check=True)


def start_go_meters(cluster, names):
    meters.start_file_meters(cluster, [name for name in names if name != FAULTY_METER])
    binary, cluster.binary = cluster.binary, "./faulty-meter"
    meters.start_file_meters(cluster, [FAULTY_METER])
    cluster.binary = binary


def is_quarantined(cluster):
    return "quarantined_meters" in cluster.run_command("status", check=False, is_logged=False).stdout


def test_restore(cluster):
    clock, register_go_meters = cluster.clock, cluster.register_meters
    if get_variant("conformance", "go") == "go":
        build_faulty_meter()
        cluster.start_deployment({"elm": 12}, start_go_meters, lead_s=16)
    else:
        cluster.register_meters = lambda names: register_meters(cluster, names, register_go_meters)
        cluster.start_deployment({"elm": 12}, start_meters, lead_s=16)
    cluster.run_command("backup create center.backup")
    Path("faulty").touch()
    if not wait_until(lambda: is_quarantined(cluster), 40, 1):
        raise SetupError(f"{FAULTY_METER} is not quarantined: {cluster.read_log(FAULTY_METER)[-3:]}")
    totals.require_new_totals(cluster, "elm", 2)
    if IS_CONTROL:
        cluster.run_command("backup create center.backup")
    first = clock.get_open_index() + 1
    clock.sleep_until(first + 0.6)
    operations.destroy_center(cluster)
    stopped_at = format_time(time.time() + 1)
    clock.sleep_until(first + OUTAGE_INTERVALS)
    flags = f"--config deployment/center-0/config.yaml --stopped-at {stopped_at}"
    cluster.run_command(f"center restore center.backup {flags}")
    cluster.start_nodes(*cluster.centers)
    cluster.create_token()
    end = clock.get_open_index() + 2
    wait_until(lambda: totals.count_unpublished(totals.list_totals(cluster, first, end)) == 0, 15 * clock.interval_s, 1)
    if cluster.processes[FAULTY_METER].poll() is not None:
        raise SetupError(f"{FAULTY_METER} has exited: {cluster.read_log(FAULTY_METER)[-3:]}")
    cluster.run_command("status", check=False)
    cluster.run_command(f"explain elm {clock.format_start(first + 2)}", check=False)
    lost = [(row["index"], row["reason"]) for row in totals.list_totals(cluster, first, end) if row["reason"]]
    return lost, f"{len(lost)} of the {end - first} totals since the center's stop are not published: {lost}"


run_test(test_restore, interval_s=4, cutoff_s=2, deadline_s=3.5)
