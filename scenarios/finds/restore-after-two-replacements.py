#!/usr/bin/env python3
"""A restore undoes two replacements of one fog node. The refusal to repeat the first must name the remedy.

The remedy must work too, although the center node that serves the drain is paused.
The control skips the refused command.
"""

import signal
import time

from harness import operations, totals
from harness.processes import get_node_address
from harness.script import IS_CONTROL, run_test


def test_restore(cluster):
    cluster.start_deployment({"elm": 6})
    cluster.run_command("backup create center.backup")
    for node, successor in ("fog-0", "fog-3"), ("fog-3", "fog-4"):
        cluster.clock.sleep_intervals(4)
        cluster.run_command(f"node replace {node} {get_node_address(successor)}")
        cluster.start_nodes(successor)
        cluster.run_command(f"node drain {node}")
        cluster.stop_processes(node)
    cluster.stop_processes("fog-4")
    operations.destroy_center(cluster)
    operations.restore_center(cluster, "center.backup")
    command = f"node replace fog-0 {get_node_address('fog-3')}"
    has_remedy = IS_CONTROL or "pass its addresses" in cluster.run_command(command, check=False).stderr
    totals.require_new_totals(cluster, "elm", 4)
    cluster.run_command(f"node replace fog-0 {get_node_address('fog-4')}")
    drain = cluster.start_process("drain", "node drain fog-0")  # It waits for fog-4.
    time.sleep(3)
    cluster.send_signal(signal.SIGSTOP, "center-0")
    paused_at = time.time()
    cluster.start_nodes("fog-4")
    status = drain.wait(120)
    summary = (
        f"remedy named: {has_remedy}; the drain exited with {status}, {time.time() - paused_at:.0f} s after the pause"
    )
    cluster.send_signal(signal.SIGCONT, "center-0")
    totals.require_new_totals(cluster, "elm", 3)
    return not has_remedy or status or "fog-4" not in cluster.list_replicas("elm"), summary


run_test(test_restore)
