# shellcheck shell=bash
# The routes of `run.sh relays`. The meters share a bridge, but each routes only through its parent,
# as under RPL. The switch is the border router. Meter N has the children 4N+1 to 4N+4, so 84 meters
# are three hops deep.

border_router=fe80::f
declare -A parents

get_next_hop() { if (($1 == 0)); then echo $border_router; else echo "fe80::1:$1"; fi; }

get_tree_host() { if (($1 == 0)); then echo switch; else echo "m$1"; fi; }

add_border_router() {
  run_on switch sysctl -q net.ipv6.conf.all.forwarding=1
  run_on switch ip address add 2001:db8::f:ff/64 dev wan
  run_on switch ip address add $border_router/64 dev mesh
  run_on switch nft -f - <<END
table bridge tree {
  counter link_local_datagrams {}
  counter three_hop_datagrams {}
  chain count {
    type filter hook postrouting priority 0
    oifname "mesh-*" ip6 daddr fe80::/10 meta l4proto udp counter name link_local_datagrams
    oifname "wan-*" ip6 hoplimit 61 meta l4proto udp counter name three_hop_datagrams
  }
}
END
}

# attach_tree_meter NUMBER
attach_tree_meter() {
  attach_host "m$1" mesh "2001:db8:1::$1/128"
  run_on "m$1" ip address add "$(get_next_hop "$1")/64" dev mesh
  run_on "m$1" sysctl -q net.ipv6.conf.all.forwarding=1
  set_parent "$1" $((($1 - 1) / 4))
}

# set_parent METER PARENT changes the default router, and the routes down to METER and its descendants.
set_parent() {
  parents[$1]=$2
  run_on "m$1" ip -6 route replace default via "$(get_next_hop "$2")" dev mesh
  announce_routes "$1"
}

# announce_routes METER
announce_routes() {
  local hop child
  for ((hop = $1; hop != 0; hop = parents[$hop])); do
    run_on "$(get_tree_host "${parents[$hop]}")" ip -6 route replace "2001:db8:1::$1" via "$(get_next_hop $hop)" dev mesh
  done
  for child in "${!parents[@]}"; do
    if ((parents[$child] == $1)); then announce_routes "$child"; fi
  done
}

# destroy_relay METER stops both its process and its forwarding.
destroy_relay() {
  signal_host KILL "m$1"
  run_on "m$1" ip link set mesh down
}

# repair_routes OLD_PARENT NEW_PARENT
repair_routes() {
  local child
  for child in "${!parents[@]}"; do
    if ((parents[$child] == $1)); then set_parent "$child" "$2"; fi
  done
}

count_tree_datagrams() {
  run_on switch nft -j list counters | jq -c '[.nftables[].counter // empty | {(.name): .packets}] | add'
}
