#!/usr/bin/env python3
"""An outstanding roster change does not survive the documented rotation of the center's keys.

By default the change is planned before the rotation, and signed after it. VARIANT=signed signs a new neighborhood
before the rotation, applies it after `center revoke-keys`, and follows the error's advice to plan it again.
CONTROL=1 omits `center rotate-keys` and `center revoke-keys`.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from tools_cluster import *

IS_SIGNED_FIRST = os.environ.get("VARIANT") == "signed"


def run_scenario():
    cluster = Cluster()
    cluster.create_deployment({"elm": (10, 0)})
    meters = [f"oak-{index}" for index in range(10)]
    cluster.generate_keys(meters, "new-keys.csv")
    with open("change.csv", "w") as output:
        output.write("meter,neighborhood,feeder,substation\n")
        output.writelines(f"{meter},oak,feeder-1,substation-1\n" for meter in meters)
    plan = "roster change change.csv --keys new-keys.csv --from 720h --output change.proposal"
    sign = "authority sign authority change.proposal --output change.signed --yes --except size:oak --reason trial"
    cluster.run_command(plan, verbose=True)
    if IS_SIGNED_FIRST:
        cluster.run_command(sign, verbose=True)
    if not IS_CONTROL:
        cluster.run_command("center rotate-keys", verbose=True)
    for node in cluster.list_running("center-"):
        cluster.stop_processes(node)
        cluster.start_nodes(node)
        time.sleep(3)
    cluster.change_rosters("keys", "roster rotate --all", lead_intervals=10)
    if not IS_CONTROL:
        cluster.run_command("center revoke-keys", verbose=True)
    if not IS_SIGNED_FIRST and (result := cluster.run_command(sign, check=False, verbose=True)).returncode:
        return 1, f"BUG: the authority refuses the queued proposal: {result.text}"
    result = cluster.run_command("roster apply change.signed", check=False, verbose=True)
    if result.returncode:
        for line in cluster.run_command("roster queue").stdout.splitlines()[1:]:
            cluster.run_command(f"roster withdraw {line.split()[0]}", check=False, verbose=True)
        os.remove("change.proposal")
        os.remove("change.signed")
        cluster.run_command(plan, verbose=True)
        if cluster.run_command(sign, check=False, verbose=True).returncode:
            cluster.sign_proposal("change")
        result = cluster.run_command("roster apply change.signed", check=False, verbose=True)
    if result.returncode:
        return 1, f"BUG: the change is refused after it was planned again: {result.text}"
    return 0, "OK: the change is applied"


run_main(run_scenario)
