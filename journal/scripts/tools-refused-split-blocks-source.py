#!/usr/bin/env python3
"""A signed move into a new neighborhood that the center refuses for good blocks every later roster of its source.

The script gives another neighborhood the new name before the file is applied.
CONTROL=1 only misses the file.
"""
import os, re, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from tools_cluster import *


def sign_change(cluster, command):
    """Plans and signs command with every exception that it needs, and reports whether both succeed."""
    for line in cluster.run_command("roster queue").stdout.splitlines()[1:]:
        cluster.run_command(f"roster withdraw {line.split()[0]}", check=False)
    for path in filter(os.path.exists, ["next.proposal", "next.signed"]):
        os.remove(path)
    if cluster.run_command(f"{command} --from 18s --output next.proposal", check=False, verbose=True).returncode:
        return False
    review = cluster.run_command("authority review authority next.proposal --details", check=False).text
    flags = "".join(f" --except {name}" for name in set(re.findall(r"\b[a-z-]+:(?:elm|oak|ash|yew)\b", review)))
    return not cluster.run_command(f"authority sign authority next.proposal --output next.signed --yes{flags}"
                                   + (" --reason trial" if flags else ""), check=False, verbose=True).returncode


def apply_change(cluster):
    return not cluster.run_command("roster apply next.signed", check=False, verbose=True).returncode


def write_move(neighborhood, substation):
    with open(path := f"{neighborhood}-{substation}.csv", "w") as output:
        output.write("action,meter,neighborhood,feeder,substation\n")
        output.writelines(f"move,elm-{index},{neighborhood},feeder-1,substation-{substation}\n" for index in range(1, 9))
    return f"roster change {path}"


def run_scenario():
    cluster = Cluster()
    cluster.create_deployment({"elm": (18, 0), "oak": (6, 1)}, substation_count=4)
    cluster.wait_intervals(3)
    if not sign_change(cluster, write_move("ash", 3)):
        raise SetupError("the move was not signed")
    if IS_CONTROL:
        cluster.wait_intervals(7)  # The file merely misses its time.
    else:
        cluster.run_command("neighborhood rename oak ash", verbose=True)
    if apply_change(cluster):
        return 0, "OK: the file is applied"
    cluster.wait_intervals(8)
    for command in ("roster renew", "roster rotate elm", "roster rotate elm --cancel-scheduled",
                    write_move("yew", 1), write_move("ash", 1), "roster rotate --all"):
        if sign_change(cluster, command) and apply_change(cluster):
            return 0, f"OK: elm has a new roster after {command}"
    return 1, "BUG: no renewal, rotation, cancellation or repeated move gives elm a new roster"


run_main(run_scenario)
