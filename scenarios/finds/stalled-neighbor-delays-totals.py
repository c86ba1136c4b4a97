#!/usr/bin/env python3
"""Half of elm's holders lose their share responses. oak shares the mesh, and has no fault. The control has none at all.

The variant is the interval in seconds, and the link: 400 kbit/s or unlimited.
"""

from harness import network, totals
from harness.script import IS_CONTROL, get_variant, run_test

INTERVAL, LINK = get_variant("2-limited", "2-unlimited", "10-limited", "10-unlimited").split("-")
INTERVAL_S = int(INTERVAL)
DEADLINE_S = 0.75 * INTERVAL_S


def test_neighbor(cluster):
    clock = cluster.clock
    cluster.start_deployment({"elm": 20, "oak": 20}, center_count=1, substations=["s0", "s0"])
    if LINK == "limited":
        network.shape_traffic([("tbf rate 400kbit burst 1600 limit 6000", ["meta l4proto udp"])])
    first = clock.get_open_index() + 1
    clock.sleep_until(first + 0.5)
    network.run_nft(
        *(
            f"add rule ip faults partitions ip saddr {cluster.get_meter_address(meter)} "
            "meta l4proto udp @th,64,8 0x35 drop"
            for meter in ([] if IS_CONTROL else cluster.members["elm"][:10])
        )
    )
    end = first + 90 // INTERVAL_S
    clock.sleep_until(end + 1)
    rows = totals.list_totals(cluster, first, end, "oak")
    late = totals.list_delays(rows, DEADLINE_S)
    return (
        late,
        f"{len(late)} of {len(rows)} totals of oak are late; delays: {[round(row['delay_s'], 1) for row in rows]}",
    )


run_test(test_neighbor, INTERVAL_S, 0.4 * INTERVAL_S, DEADLINE_S)
