#!/usr/bin/env python3
"""Meters that are moved away and back during a link outage delete the readings that the other neighborhood needs.

Two of 22 meters of elm lose their radio link, and keep recording. They are moved to oak, and 8 intervals later back.
CONTROL=1 omits the move back.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from core_cluster import IS_CONTROL, run_scenario


def run_test(cluster):
    moved = cluster.create_deployment({"elm": 22, "oak": 10})["elm"][:2]
    cluster.set_radio(moved, is_up=False)
    first = cluster.get_open_interval() + 5
    cluster.sign_and_apply(cluster.plan_change(first, [f"move,{meter},,oak" for meter in moved]))
    cluster.sleep_until(first + 2)
    end = first + 8
    if not IS_CONTROL:
        cluster.sign_and_apply(cluster.plan_change(end, [f"move,{meter},,elm" for meter in moved]))
    cluster.sleep_until(end + 2.5)
    cluster.set_radio(moved, is_up=True)
    cluster.sleep_until(end + 13)
    rows = cluster.get_totals(cluster.first_interval, end + 12)
    cluster.print_totals(rows)
    lost_count = sum(rows["oak", interval]["status"] != "published" for interval in range(first, end))
    dropped = [event["reason"] for meter in moved for event in cluster.list_events(meter, "dropped")]
    return lost_count > 0, f"{lost_count} of 8 totals of oak are not published; {len(dropped)} dropped: {set(dropped)}"


run_scenario(run_test, interval_s=2, cutoff="800ms", deadline="1500ms")
