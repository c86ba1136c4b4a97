#!/usr/bin/env python3
"""An outstanding roster change does not survive the rotation of the center's keys, which the control omits.

planned: the change is signed after the rotation.
signed: it is signed before. If the center refuses it, it is planned again, as the error advises.
"""

from harness import operations, rosters
from harness.processes import CommandError
from harness.script import IS_CONTROL, get_variant, run_test

VARIANT = get_variant("planned", "signed")


def rotate_keys(cluster):
    if not IS_CONTROL:
        cluster.run_command("center rotate-keys")
    operations.restart_nodes(cluster, cluster.centers)
    rosters.apply_change(cluster, "roster rotate --all", lead_count=10)
    if not IS_CONTROL:
        cluster.run_command("center revoke-keys")


def test_queue(cluster):
    cluster.start_deployment({"elm": 10})
    new_meters = [f"oak-{number}" for number in range(1, 11)]
    cluster.register_meters(new_meters)
    command = rosters.format_change(cluster, *(f"add,{meter},oak,f1,s1" for meter in new_meters))
    lead_count = cluster.clock.count_intervals(days=30)
    proposal = rosters.plan_change(cluster, command, lead_count=lead_count)
    signed = rosters.sign_proposal(cluster, proposal, ["size"]) if VARIANT == "signed" else None
    rotate_keys(cluster)
    try:
        signed = signed or rosters.sign_proposal(cluster, proposal, ["size"])
        if cluster.run_command(f"roster apply {signed}", check=False).returncode:
            rosters.withdraw_proposals(cluster)
            rosters.apply_change(cluster, command, lead_count=lead_count)
    except CommandError as error:
        return True, str(error)
    return False, "the change is applied"


run_test(test_queue, interval_s=3, cutoff_s=1, deadline_s=2.5)
