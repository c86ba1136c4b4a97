#!/usr/bin/env python3
"""A relay that has not synced when a new epoch begins waits for a request that the fog cannot send.

In the variant dark, one relay is dark during the notice, and returns 1.5 deadlines before the epoch's first close.
In storm, three are. The variant short has no fault, and an interval of 1.25 deadlines. The control has no rotation.
"""

import subprocess

from harness import meters, rosters, totals
from harness.cluster import Cluster
from harness.script import IS_CONTROL, get_variant, run_test

VARIANT = get_variant("dark", "storm", "short")
DARK_METERS = {"dark": ["elm-20"], "storm": ["elm-18", "elm-19", "elm-20"], "short": []}[VARIANT]
BORDER_ROUTER = "10.1.0.254"


def run_shell(script: str, *prefix: str) -> None:
    subprocess.run([*prefix, "sh", "-ec", script], check=True)


def start_relays(cluster: Cluster, names: list[str]) -> None:
    """Starts each meter with --relay in its own network namespace. The default routes form a binary tree."""
    run_shell(f"""
        ip link add mesh address 02:00:00:00:00:01 type bridge
        ip address add {BORDER_ROUTER}/24 dev mesh
        echo 1 > /proc/sys/net/ipv4/conf/mesh/route_localnet
        ip link set mesh up""")
    cluster.checked_meters.update(names)
    for number, name in enumerate(names, 1):
        prefix = "nsenter", f"--net={name}.netns"
        run_shell(f"""
            touch {name}.netns
            unshare --net={name}.netns true
            ip link add {name} master mesh up type veth peer name radio netns ./{name}.netns""")
        run_shell(
            f"""
            ip address add 10.1.0.{number}/24 dev radio
            echo 1 > /proc/sys/net/ipv4/conf/radio/route_localnet
            ip link set radio up
            ip route add 127.0.74.0/24 via {BORDER_ROUTER}
            ip route add default via {f"10.1.0.{number // 2}" if number > 1 else BORDER_ROUTER}""",
            *prefix,
        )
        rows = (f"{cluster.clock.format_start(index)},{meters.compute_reading(name, index)}" for index in range(60))
        command = (
            f"meter run --state meters/{name} --deployment meters/deployment.yaml --route routes/elm.route "
            f"--listen 0.0.0.0:7500 --relay --border-router {BORDER_ROUTER} "
            f"--readings {cluster.write_csv('interval_start,wh', rows)}"
        )
        with open(f"{name}.log", "ab") as log:
            cluster.processes[name] = subprocess.Popen(
                [*prefix, cluster.binary, *command.split()], env=cluster.environment, stdout=log, stderr=log
            )


def test_rotation(cluster: Cluster) -> tuple[bool, str]:
    clock = cluster.clock
    cluster.start_deployment({"elm": 20}, start_relays)
    first = clock.get_open_index() + 5
    clock.sleep_until(first - 3.5)
    if not IS_CONTROL:
        rosters.apply_change(cluster, "roster rotate elm", first)
    for meter in DARK_METERS:
        run_shell(f"ip link set {meter} nomaster")
    clock.sleep_until(first + 0.8)
    for meter in DARK_METERS:
        run_shell(f"ip link set {meter} master mesh")
    run_shell("nft add rule ip faults classes ip daddr 10.1.0.20 meta l4proto udp @th,64,8 0x3b counter")
    clock.sleep_until(first + 1, cluster.deadline_s)
    run_shell("nft list chain ip faults classes")  # It logs the number of report requests to elm-20.
    clock.sleep_until(first + (2.5 if DARK_METERS else 4.5))
    rows = totals.list_totals(cluster, first, first + 2)
    delays = totals.list_delays(rows, cluster.deadline_s)
    omitted = [(row["index"], row["missing_meters"]) for row in rows if row.get("missing_meters")]
    return bool(delays or omitted), f"the epoch begins at {first}; late: {delays}; omitted: {omitted}"


run_test(test_rotation, interval_s=18 if DARK_METERS else 3, cutoff_s=0.9, deadline_s=2.4)
