#!/usr/bin/env python3
"""`fogsum totals --ca` reads a named pipe that is written once. CONTROL=1 uses a regular file."""
import os
import pathlib
import subprocess
import sys
import threading

sys.dont_write_bytecode = True
sys.path.insert(0, "../shared/bugs/api/lib")
from cluster import IS_CONTROL, run_test


def test_ca(cluster):
    cluster.create_deployment({"elm": (6, "f1", "north")}, lead_seconds=8)
    os.mkfifo("ca.pipe")
    threading.Thread(target=pathlib.Path("ca.pipe").write_text, args=(open("deployment/ca.pem").read(),), daemon=True).start()
    try:
        result = cluster.try_command("totals", "--url", "https://127.0.74.10:7412", "--ca",
                                     "deployment/ca.pem" if IS_CONTROL else "ca.pipe", timeout=40)
    except subprocess.TimeoutExpired:
        return True, "fogsum totals has not ended after 40 s"
    return result.returncode != 0, f"exit status {result.returncode} {result.stderr}"


run_test(test_ca)
