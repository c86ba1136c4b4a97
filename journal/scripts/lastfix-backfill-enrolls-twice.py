#!/usr/bin/env python3
"""The backfill of elm enrolls the meters of a missed move, which oak still has. oak never expired, and loses totals.

CONTROL=1 omits the move. The script sets expiry_interval in the initial proposal, because the CLI's minimum is a day.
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
        set_expiry(path, cluster.first_interval + 12)
        cluster.sign_proposal = sign_proposal
        return sign_proposal(path)

    cluster.sign_proposal = sign_initial_proposal
    cluster.create_deployment({"elm": 22, "oak": 9})
    first = cluster.first_interval
    cluster.sign_and_apply(cluster.plan_proposal(cluster.get_open_interval() + 4, "roster", "rotate", "oak"))
    cluster.sleep_until(first + 7)
    if not IS_CONTROL:
        cluster.sign_proposal(cluster.plan_change(first + 11, ["move,oak-1,,elm,,"]))
    cluster.sleep_until(first + 16)
    cluster.sign_and_apply(cluster.plan_proposal(first + 26, "roster", "renew"))
    cluster.sleep_until(first + 36)
    rows = cluster.get_totals(first, first + 31)
    cluster.print_totals(rows)
    lost = [name for (name, _), row in rows.items() if row["status"] != "published"]
    return "oak" in lost, f"unpublished totals: oak {lost.count('oak')}, elm {lost.count('elm')}"


run_scenario(run_test, interval_s=2, cutoff="800ms", deadline="1500ms")
