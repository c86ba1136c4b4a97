# shellcheck shell=bash
# The network of run.sh. Every host is a network namespace, and none is linked to the machine's own.
#
#   center --- backhaul (IPv4) --- fog-0..2 --- wan --- uplink=radio --- mesh --- m1..mN
#
# The three bridges and the veth pair uplink=radio are in the namespace "switch".

namespace_prefix=fogsum-$$-
hosts=()

run_on() { ip netns exec "$namespace_prefix$1" "${@:2}"; }

add_host() {
  ip netns add "$namespace_prefix$1"
  hosts+=("$1")
  run_on "$1" sysctl -q net.ipv6.conf.default.accept_dad=0
  run_on "$1" ip link set lo up
}

# signal_host SIGNAL HOST
signal_host() { ip netns pids "$namespace_prefix$2" | xargs --no-run-if-empty kill -s "$1"; }

remove_hosts() {
  local host
  for host in "${hosts[@]}"; do
    signal_host KILL "$host" || true
    ip netns delete "$namespace_prefix$host"
  done
}

# attach_host HOST BRIDGE ADDRESS
attach_host() {
  run_on switch ip link add "$2-$1" master "$2" up type veth peer name "$2" netns "$namespace_prefix$1"
  run_on "$1" ip address add "$3" dev "$2"
  run_on "$1" ip link set "$2" up
}

# add_switch LOSS_PERCENT loses UDP datagrams on each meter's own port, both ways.
add_switch() {
  local bridge
  add_host switch
  run_on switch sysctl -qe net.bridge.bridge-nf-call-iptables=0 net.bridge.bridge-nf-call-ip6tables=0
  for bridge in backhaul wan mesh; do run_on switch ip link add "$bridge" up type bridge mcast_snooping 0; done
  run_on switch nft -f - <<END
table bridge radio {
  chain downlink {
    type filter hook postrouting priority 0
    oifname "mesh-*" meta l4proto udp numgen random mod 100 < $1 drop
  }
  chain uplink {
    type filter hook postrouting priority 0
    oifname "wan-*" meta l4proto udp numgen random mod 100 < $1 drop
  }
}
END
}

# bridge_mesh RATE_KBPS OVERHEAD_BYTES sends the UDP of both directions through one queue of 1 s.
bridge_mesh() {
  local port header_bytes=$((14 + 40 + 8)) # Ethernet, IPv6 and UDP
  run_on switch ip link add uplink master wan up type veth peer name radio
  run_on switch ip link set radio master mesh up
  run_on switch ip link add channel up type ifb
  run_on switch tc qdisc add dev channel root stab overhead $(($2 - header_bytes)) \
    tbf rate "$1kbit" burst 1500 limit $(($1 * 1000 / 8))
  for port in uplink radio; do run_on switch tc qdisc add dev $port ingress; done
}

cap_mesh() {
  local port
  for port in uplink radio; do
    run_on switch tc filter add dev $port ingress protocol ipv6 u32 match ip6 protocol 17 0xff \
      action mirred egress redirect dev channel
  done
}

# masquerade_mesh TIMEOUT_SECONDS
masquerade_mesh() {
  run_on switch ip address add 198.51.100.254/24 dev wan
  run_on switch ip address add 203.0.113.254/24 dev mesh
  run_on switch nft -f - <<END
table ip carrier {
  chain translate {
    type nat hook postrouting priority srcnat
    oifname "wan" masquerade random
  }
}
END
  run_on switch sysctl -q net.ipv4.ip_forward=1 net.netfilter.nf_conntrack_udp_timeout{,_stream}="$1"
}
