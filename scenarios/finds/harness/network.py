"""Injects network faults with nft and tc, on the loopback interface of the script's own namespace."""

import socket
import subprocess

from .processes import get_node_address, get_node_number

METER_ADDRESSES = "127.1.0.0/16"
# The first byte of a datagram has its protocol version and its type.
SYNC_REQUEST, SYNC_REPLY = 0x39, 0x3A


def run_nft(*lines):
    subprocess.run(["nft", "-f", "-"], input="\n".join(lines) + "\n", text=True, check=True)


def run_tc(*lines):
    subprocess.run(["tc", "-batch", "-"], input="\n".join(lines) + "\n", text=True, check=True)


def create_rules(nodes):
    """Marks each TCP connection with the number of the node that opened it, which its address does not show."""
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500", "gso_max_segs", "1"], check=True)
    run_nft(
        """table ip faults {
            set dark { type ipv4_addr; }
            chain marks { type filter hook output priority 0; }
            chain partitions { type filter hook input priority 0; }
            chain radio { type filter hook input priority 1; ip saddr @dark drop; ip daddr @dark drop; }
            chain classes { type filter hook postrouting priority 0; }
        }""",
        *(
            f"add rule ip faults marks meta l4proto tcp ct state new meta skgid {number} ct mark set {number}"
            for number in map(get_node_number, nodes)
        ),
    )


def set_dark_meters(cluster, meters):
    """Drops every datagram of meters, and of no others. They keep running and recording readings."""
    additions = (f"add element ip faults dark {{ {cluster.get_meter_address(meter)} }}" for meter in meters)
    run_nft("flush set ip faults dark", *additions)


def enable_nat(timeout_s):
    """Passes a datagram from a fog node to a meter only within timeout_s of one in the other direction."""
    timeout = f"timeout {round(timeout_s * 1000)}ms"
    run_nft(
        f"add set ip faults bindings {{ type ipv4_addr . ipv4_addr; flags dynamic,timeout; {timeout}; }}",
        f"add rule ip faults radio ip saddr {METER_ADDRESSES} update @bindings {{ ip saddr . ip daddr }}",
        f"add rule ip faults radio ip daddr {METER_ADDRESSES} ip daddr . ip saddr != @bindings drop",
    )


def enable_loss(percent):
    run_nft(f"add rule ip faults radio meta l4proto udp numgen random mod 100 < {percent} drop")


def open_capture():
    """Returns a socket that receives a copy of each delivered datagram."""
    capture = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP)
    capture.settimeout(0.1)
    return capture


def read_datagram(capture):
    """Returns the source address and the first byte of the next datagram, or (None, None) after a timeout."""
    try:
        packet, (source, _) = capture.recvfrom(4096)
    except TimeoutError:
        return None, None
    return source, packet[28]  # It follows the IP and UDP headers.


def partition_nodes(nodes, other_nodes):
    """Drops the TCP packets between nodes and other_nodes, in both directions."""
    pairs = [pair for node in nodes for other in other_nodes for pair in ((node, other), (other, node))]
    run_nft(
        *(
            f"add rule ip faults partitions ct mark {get_node_number(client)} "
            f"ct original ip daddr {get_node_address(server)} drop"
            for client, server in pairs
        )
    )


def remove_partitions():
    run_nft("flush chain ip faults partitions")


def shape_traffic(classes):
    """Sends packets through queues. classes has pairs of a qdisc and its nft matches. Call it only once."""
    run_tc("qdisc add dev lo root handle 1: htb direct_qlen 100000")
    for number, (qdisc, matches) in enumerate(classes, 2):
        run_tc(
            f"class add dev lo parent 1: classid 1:{number} htb rate 1gbit quantum 1514",
            f"qdisc add dev lo parent 1:{number} handle {number}: {qdisc}",
        )
        run_nft(*(f"add rule ip faults classes {match} meta priority set 1:{number}" for match in matches))


def limit_backhaul(nodes, kbps):
    """Limits the TCP traffic between each of nodes and all other nodes to kbps in each direction."""
    qdisc, classes = f"tbf rate {kbps}kbit burst 3100 limit 15000", []
    for node in nodes:
        mark, address = get_node_number(node), get_node_address(node)
        sent = f"ct direction original ct mark {mark}", f"ct direction reply ct mark != 0 ip saddr {address}"
        received = f"ct direction reply ct mark {mark}", f"ct direction original ct mark != 0 ip daddr {address}"
        classes += [(qdisc, sent), (qdisc, received)]
    shape_traffic(classes)
