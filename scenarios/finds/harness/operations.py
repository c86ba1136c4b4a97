"""The procedures for servers in docs/operations.md and CHANGELOG.md."""

import shutil
import time

from .timing import format_time


def restart_nodes(cluster, nodes):
    for node in nodes:
        cluster.stop_processes(node)
        cluster.start_nodes(node)
        time.sleep(0.5)
        cluster.run_command("status --wait --timeout 30s")


def upgrade_center(cluster, binary):
    """Restarts the center with binary, which every later command and process uses too."""
    cluster.stop_processes(*cluster.centers)
    cluster.binary = binary
    cluster.start_nodes(*cluster.centers)
    cluster.run_command("token list")  # It waits for a leader.


def upgrade_servers(cluster, binary):
    upgrade_center(cluster, binary)
    restart_nodes(cluster, cluster.fogs)


def destroy_center(cluster):
    cluster.kill_processes(*cluster.centers)
    for center in cluster.centers:
        shutil.rmtree(f"deployment/{center}/data")


def restore_center(cluster, backup):
    time.sleep(2)  # --stopped-at has whole seconds, and must not precede the stop.
    flags = f"--stopped-at {format_time(time.time())}"
    cluster.run_command(f"center restore {backup} --config deployment/center-0/config.yaml {flags}")
    cluster.start_nodes(*cluster.centers)
    cluster.create_token()
