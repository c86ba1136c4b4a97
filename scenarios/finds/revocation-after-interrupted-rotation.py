#!/usr/bin/env python3
"""`revoke-keys` revokes the keys in use if `rotate-keys` was interrupted before it wrote the operator's file.

The control completes the rotation.
"""

from pathlib import Path

from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_test


def test_revocation(cluster: Cluster) -> tuple[bool, str]:
    cluster.start_servers({"elm": 6}, lead_s=18)
    path = Path("deployment/operator-0/deployment.yaml")
    previous = path.read_text()
    cluster.run_command("center rotate-keys")
    if not IS_CONTROL:
        path.write_text(previous)
    result = cluster.run_command("center revoke-keys", check=False)
    return result.returncode == 0, f"revoke-keys has status {result.returncode}: {result.stderr.strip()}"


run_test(test_revocation, cutoff_s=1, deadline_s=1.9)
