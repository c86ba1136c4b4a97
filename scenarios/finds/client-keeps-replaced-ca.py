#!/usr/bin/env python3
"""`fogsum totals` rereads --ca, which is a named pipe that is written once. The control has a regular file."""

import os
import subprocess
import threading
from pathlib import Path

from harness.script import IS_CONTROL, run_test


def test_ca(cluster):
    cluster.start_deployment({"elm": 6})
    os.mkfifo("ca.pipe")
    certificate = Path("deployment/ca.pem").read_text()
    threading.Thread(target=Path("ca.pipe").write_text, args=(certificate,), daemon=True).start()
    command = f"totals --url https://127.0.74.10:7412 --ca {'deployment/ca.pem' if IS_CONTROL else 'ca.pipe'}"
    try:
        result = cluster.run_command(command, check=False, timeout_s=40)
    except subprocess.TimeoutExpired:
        return True, "fogsum totals has not ended after 40 s"
    return result.returncode, f"exit status {result.returncode} {result.stderr}"


run_test(test_ca, interval_s=3, cutoff_s=1, deadline_s=2.5)
