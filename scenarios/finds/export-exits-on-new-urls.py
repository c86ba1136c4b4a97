#!/usr/bin/env python3
"""A running export exits when its config.yaml lists other center nodes. The control keeps the list.

outage: the new config.yaml reaches the export's machine during an outage of the center.
pipe: the token came from a pipe, as with `--token-file <(pass show export)`.
"""

import shutil
import subprocess
import time

from harness import exports
from harness.processes import get_node_address
from harness.script import IS_CONTROL, get_variant, run_test


def test_export(cluster):
    variant = get_variant("outage", "pipe")
    cluster.start_deployment({"elm": 6})
    shutil.copytree("deployment/operator-0", "operator")
    flags = "--config operator/config.yaml" + (" --token-file /dev/stdin" if variant == "pipe" else "")
    export = cluster.start_process("export", f"export export {flags}", stdin=subprocess.PIPE)
    export.stdin.write(cluster.environment["FOGSUM_TOKEN"].encode())
    export.stdin.close()
    exports.wait_for_export(cluster, 1)
    cluster.run_command(f"node add --center {get_node_address('center-3')}")
    cluster.centers.append("center-3")
    cluster.start_nodes("center-3")
    cluster.run_command("status --wait")
    stopped_nodes = cluster.centers if variant == "outage" else []
    cluster.stop_processes(*stopped_nodes)
    if not IS_CONTROL:
        shutil.copy("deployment/operator-0/config.yaml", "operator")
    time.sleep(10)
    cluster.start_nodes(*stopped_nodes)
    cluster.run_command("status --wait")
    if export.poll() is not None:
        return True, f"the export has exited with status {export.returncode}: {cluster.read_log('export')[-1]}"
    has_bug, summary = exports.check_export(cluster)
    return bool(has_bug), summary


run_test(test_export, cutoff_s=1, deadline_s=1.9)
