#!/usr/bin/env python3
"""The reader of a meter's standard output closes its pipe. In the control it only stops reading.

The variant ignored starts the meter with SIGPIPE ignored, as systemd does.
"""

import subprocess

from harness import inputs, meters
from harness.script import IS_CONTROL, get_variant, run_test

VARIANT = get_variant("default", "ignored")


def test_closed_pipe(cluster):
    inputs.start_neighborhoods(cluster, ["elm"])
    meters.start_file_meters(cluster, ["elm-1"], stdout=subprocess.PIPE, restore_signals=VARIANT != "ignored")
    process = cluster.processes["elm-1"]
    cluster.clock.sleep_until(1, 2)
    if not IS_CONTROL:
        process.stdout.close()
    cluster.clock.sleep_until(6)
    missing_count = inputs.list_readings(cluster, "elm", 5).count(None)
    return missing_count, f"the meter's exit status is {process.poll()}, and {missing_count} of 5 totals lack it"


run_test(test_closed_pipe, **inputs.TIMING)
