#!/usr/bin/env python3
"""Half of 40 holders answer no share request for 40 intervals. Then all but 12 answer again, which is enough.

The meter link has 400 kbit/s. In the control, all holders answer again.
"""

from harness import network, totals
from harness.script import IS_CONTROL, run_test

KBPS = 400
SHARE_RESPONSE = 0x35


def drop_responses(cluster, meters):
    rules = (
        f"add rule ip faults partitions ip saddr {cluster.get_meter_address(meter)} meta l4proto udp "
        f"@th,64,8 {SHARE_RESPONSE} drop"
        for meter in meters
    )
    network.run_nft("flush chain ip faults partitions", *rules)


def test_return(cluster):
    clock = cluster.clock
    cluster.start_deployment({"elm": 40}, center_count=1)
    network.shape_traffic([(f"tbf rate {KBPS}kbit burst 1600 limit 6000", ["meta l4proto udp"])])
    clock.sleep_intervals(3)
    first = clock.get_open_index()
    drop_responses(cluster, cluster.meters[:20])
    clock.sleep_until(end := first + 40)
    drop_responses(cluster, [] if IS_CONTROL else cluster.meters[:12])
    counts = []
    while len(counts) < 35 and counts[-1:] != [0]:
        clock.sleep_until(end + len(counts) + 1)
        counts.append(totals.count_unpublished(totals.list_totals(cluster, first, end)))
    later_count = totals.count_unpublished(totals.list_totals(cluster, end, end + max(1, len(counts) - 1)))
    return len(counts) > 6, f"unpublished totals after each interval: {counts}; later ones: {later_count}"


run_test(test_return)
