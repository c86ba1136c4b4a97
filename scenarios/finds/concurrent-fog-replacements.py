#!/usr/bin/env python3
"""Two `node replace` of fog nodes choose the same number, and one fails with "directory ... is not empty".

Both start during `center rotate-keys`, which holds the directory's lock. The control runs one command at a time.
"""

import time

from harness.cluster import Cluster
from harness.processes import get_node_address
from harness.script import IS_CONTROL, run_test


def test_replacements(cluster: Cluster) -> tuple[bool, str]:
    cluster.start_deployment({"elm": 6})
    commands = {"keys": "center rotate-keys"} | {
        f"replace-{index}": f"node replace fog-{index} {get_node_address(f'fog-{index + 3}')}" for index in range(2)
    }
    for name, command in commands.items():
        process = cluster.start_process(name, command)
        if IS_CONTROL:
            process.wait(60)
        time.sleep(0.005)
    failures = [cluster.read_log(name) for name in commands if cluster.processes[name].wait(60)]
    return bool(failures), f"failed commands: {failures}"


run_test(test_replacements, cutoff_s=1, deadline_s=1.9)
