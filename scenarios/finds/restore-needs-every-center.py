#!/usr/bin/env python3
"""A restored center has no quorum while any node of `peers` is absent, and no command can remove that node.

dead: one of six center machines does not return.
added: a fourth node was registered after the backup, and never started.
The control starts that node too.
"""

from harness import operations, totals
from harness.cluster import Cluster
from harness.processes import CommandError, get_node_address
from harness.script import IS_CONTROL, get_variant, run_test


def test_restore(cluster: Cluster) -> tuple[bool, str]:
    variant = get_variant("dead", "added")
    cluster.start_deployment({"elm": 6}, center_count=6 if variant == "dead" else 3, lead_s=18)
    cluster.run_command("backup create center.backup")
    if variant == "added":
        cluster.run_command(f"node add --center {get_node_address('center-3')}")
    operations.destroy_center(cluster)
    cluster.centers = [node for node in cluster.centers if node != "center-3"] + ["center-3"] * IS_CONTROL
    try:
        operations.restore_center(cluster, "center.backup")
    except CommandError:
        status = cluster.run_command("status", check=False).stderr
        drain = cluster.run_command("node drain center-3 --timeout 3s", check=False)
        print(f"BUG: no quorum after 60 s; `node drain` exits with {drain.returncode}; `status`:", *status.split())
        raise SystemExit from None  # run_test would read the totals.
    totals.require_new_totals(cluster, "elm", 2)
    return False, "the restored center publishes"


run_test(test_restore, cutoff_s=1, deadline_s=1.9)
