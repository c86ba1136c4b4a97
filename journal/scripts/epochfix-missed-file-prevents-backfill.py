#!/usr/bin/env python3
"""After one signed file that was not applied, the renewal of an expired roster neither extends nor backfills it.

elm misses an amendment before the expiry, and oak a rotation after it. CONTROL=1 omits both files.
The CLI's shortest validity is a day, so the script sets expiry_interval in the initial proposal to 10 intervals.
"""
import hashlib
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from core_cluster import IS_CONTROL, run_scenario


def set_expiry(path, interval):
    """Appends field 3 of RosterProposal, which overrides the earlier value."""
    first_line, body = open(path, "rb").read().split(b"\n", 1)
    encoded = body[:-32] + bytes([3 << 3] + [interval >> shift & 127 | 128 for shift in (0, 7, 14, 21)] + [interval >> 28])
    open(path, "wb").write(first_line + b"\n" + encoded + hashlib.sha256(encoded).digest())


def run_test(cluster):
    sign_proposal = cluster.sign_proposal

    def sign_initial_proposal(path):
        set_expiry(path, cluster.first_interval + 10)
        cluster.sign_proposal = sign_proposal
        return sign_proposal(path)

    cluster.sign_proposal = sign_initial_proposal
    cluster.create_deployment({"elm": 22, "oak": 10})
    first = cluster.first_interval
    if not IS_CONTROL:
        cluster.sign_proposal(cluster.plan_change(cluster.get_open_interval() + 4, ["retire,elm-1"]))
    cluster.sleep_until(first + 12)
    if not IS_CONTROL:
        cluster.sign_proposal(cluster.plan_proposal(first + 16, "roster", "rotate", "oak"))
    cluster.sleep_until(first + 15)
    cluster.sign_and_apply(cluster.plan_proposal(first + 20, "roster", "renew"))
    cluster.sleep_until(first + 25)
    rows = cluster.get_totals(first, first + 24)
    cluster.print_totals(rows)
    lost_count = sum(row.get("reason") == "no_roster" for row in rows.values())
    return lost_count > 0, f"{lost_count} totals have no roster; oak-2 dropped {len(cluster.list_events('oak-2', 'dropped'))} readings"


run_scenario(run_test, interval_s=2, cutoff="800ms", deadline="1500ms")
