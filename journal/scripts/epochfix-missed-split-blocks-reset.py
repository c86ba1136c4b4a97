#!/usr/bin/env python3
"""After a signed split has missed its time, the center refuses the reset of the whole fleet.

CONTROL=1 applies the split in time.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from core_cluster import IS_CONTROL, CommandError, run_scenario


def try_change(cluster, command, lead=5):
    """Plans, signs and applies command, and returns its error or None."""
    try:
        result = cluster.sign_and_apply(cluster.plan_proposal(cluster.get_open_interval() + lead, *command.split()))
        print(command, "->", result.stdout.strip(), flush=True)
    except CommandError as error:
        print(command, "->", error, flush=True)
        return error


def run_test(cluster):
    cluster.create_deployment({"elm": 14, "oak": 6})
    rows = [f"move,elm-{index},,pine,feeder-1,s0" for index in range(1, 7)]
    split = cluster.sign_proposal(cluster.plan_change(cluster.get_open_interval() + 5, rows))
    if IS_CONTROL:
        cluster.apply_signed(split)
    cluster.sleep_intervals(8)
    cluster.rotate_certificate()
    error = try_change(cluster, "roster reset --all")
    if error:
        for command in "roster reset elm pine", "roster renew", "roster rotate elm", "roster reset --all":
            cluster.sleep_intervals(6)
            try_change(cluster, command)
    return bool(error), "the reset is refused" if error else "the reset is applied"


run_scenario(run_test, interval_s=2, cutoff="800ms", deadline="1500ms")
