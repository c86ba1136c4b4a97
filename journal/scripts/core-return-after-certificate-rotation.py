#!/usr/bin/env python3
"""A meter that moves back to its former neighborhood after a certificate rotation never arrives.

A meter of elm that is no share holder moves to oak. elm gets another amendment. The authority installs its next
certificate, oak rotates, and the meter moves back. No process fails, and no meter is dark.
CONTROL=1 omits the certificate rotation.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from core_cluster import IS_CONTROL, run_scenario


def run_test(cluster):
    members = cluster.create_deployment({"elm": 70, "oak": 21}, substations={"elm": "s0", "oak": "s1"})
    # A holder's state file also has the members and their pads.
    moved, retired = sorted(members["elm"], key=lambda meter: os.path.getsize(f"meters/{meter}/meter.state"))[:2]

    def apply_and_wait(plan, *arguments):
        first = cluster.get_open_interval() + 5
        cluster.sign_and_apply(plan(first, *arguments))
        cluster.log_message(f"{arguments} from {first - cluster.first_interval}")
        cluster.sleep_until(first + 2)
        return first

    apply_and_wait(cluster.plan_change, [f"move,{moved},,oak"])
    apply_and_wait(cluster.plan_change, [f"retire,{retired}"])
    if not IS_CONTROL:
        cluster.rotate_certificate()
    apply_and_wait(cluster.plan_proposal, "roster", "rotate", "oak")
    first = apply_and_wait(cluster.plan_change, [f"move,{moved},,elm"])
    cluster.sleep_until(first + 13)
    rows = cluster.get_totals(cluster.first_interval, first + 12)
    cluster.print_totals(rows)
    missed_count = sum(moved not in (rows["elm", i].get("included") or []) for i in range(first, first + 12))
    reasons = sorted({event["reason"] for event in cluster.list_events(moved, "refused")})
    return missed_count > 0, f"the live meter {moved} is missing from {missed_count} of 12 totals; refused: {reasons}"


run_scenario(run_test)
