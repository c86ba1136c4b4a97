#!/usr/bin/env bash
# Runs standalone `fogsum meter run` processes, each in a network namespace, on a link that the
# Linux kernel provides. `channel` and `nat` are channel.yaml and nat.yaml without the simulator.
# In `relays`, the meters route for each other, and a relay with 20 descendants is destroyed.
# It needs root, fogsum on the PATH, iproute2, nftables and jq.
set -euo pipefail

if (($# != 2)) || [[ ! $1 =~ ^(channel|nat|relays)$ ]]; then
  echo "usage: run.sh channel|nat|relays NEW_OUTPUT_DIRECTORY" >&2
  exit 2
fi
mode=$1
# shellcheck source-path=SCRIPTDIR source=network.sh
source "$(dirname "$0")/network.sh"
# shellcheck source-path=SCRIPTDIR source=tree.sh
source "$(dirname "$0")/tree.sh"
mkdir "$2"
cd "$2"
mkdir logs meters
trap remove_hosts EXIT

meters=(m{1..200}) dark_meters=(m{12..192..12}) meter_flags=() loss_percent=5
if [[ $mode == relays ]]; then
  meters=(m{1..84}) dark_meters=(m1) loss_percent=2
  meter_flags=(--relay --listen '[::]:7500' --border-router "$border_router")
fi
interval_seconds=60 deadline_seconds=24 rate_kbps=60 overhead_bytes=160
export GOMAXPROCS=2 FOGSUM_CONFIG=deployment/operator-0/config.yaml

start_on() {
  run_on "$1" fogsum "${@:2}" </dev/null >>"logs/$1.log" 2>&1 &
  disown
}

run_operator() { run_on center fogsum "$@"; }

sleep_until() { sleep "$(jq -n "[$1 - now, 0] | max")"; }

build_network() {
  local index meter_address
  add_switch $loss_percent
  case $mode in
    channel) bridge_mesh $rate_kbps $overhead_bytes ;;
    nat) masquerade_mesh 6 ;;
    relays) add_border_router ;;
  esac
  add_host center
  attach_host center backhaul 192.0.2.100/24
  echo substation,ip_address,meter_address,failure_domain,nat >substations.csv
  for index in 0 1 2; do
    add_host fog-$index
    attach_host fog-$index backhaul 192.0.2.1$index/24
    if [[ $mode == nat ]]; then meter_address=198.51.100.1$index/24; else meter_address=2001:db8::f:$index/64; fi
    attach_host fog-$index wan $meter_address
    if [[ $mode == relays ]]; then run_on fog-$index ip route add 2001:db8:1::/64 via 2001:db8::f:ff; fi
    echo "s$index,192.0.2.1$index,${meter_address%/*},ring-$index,$([[ $mode == nat ]] && echo yes)" >>substations.csv
  done
  for index in "${meters[@]#m}"; do
    add_host "m$index"
    case $mode in
      channel) attach_host "m$index" mesh "2001:db8::$index/64" ;;
      nat)
        attach_host "m$index" mesh "203.0.113.$index/24"
        run_on "m$index" ip route add 198.51.100.0/24 via 203.0.113.254
        ;;
      relays) attach_tree_meter "$index" ;;
    esac
  done
}

start_cluster() {
  local meter index root
  fogsum authority init authority --trial
  root=$(fogsum authority root id authority/root.yaml)
  echo meter,public_key,neighborhood,feeder,substation >meters.csv
  for meter in "${meters[@]}"; do
    echo "$meter,$(fogsum meter keygen --state "meters/$meter" --root "$root"),n0,f0,s0" >>meters.csv
  done
  fogsum authority register authority meters.csv --manufacturer trial
  first_start=$(((EPOCHSECONDS + 20) / interval_seconds * interval_seconds + interval_seconds))
  fogsum init deployment --meters meters.csv --substations substations.csv --root authority/root.yaml \
    --centers 192.0.2.100 --interval ${interval_seconds}s --cutoff 9s --deadline ${deadline_seconds}s \
    --from "$(date -u -d @$first_start +%FT%TZ)"
  run_operator center bootstrap --config deployment/center-0/config.yaml
  start_on center center --config deployment/center-0/config.yaml
  for index in 0 1 2; do start_on fog-$index fog --config deployment/fog-$index/config.yaml; done
  fogsum authority sign authority deployment/initial.proposal --output initial.signed --yes
  run_operator roster apply initial.signed
  run_operator status --wait
}

# start_meters gives meter mN the readings N and 2N Wh, and waits for key setup.
start_meters() {
  local meter
  run_operator neighborhood routes routes
  for meter in "${meters[@]}"; do
    printf 'interval_start,wh\n%(%FT%T%z)T,%d\n%(%FT%T%z)T,%d\n' $first_start "${meter#m}" \
      $((first_start + interval_seconds)) $((2 * ${meter#m})) >"meters/$meter.csv"
    start_on "$meter" meter run --state "meters/$meter" --deployment deployment/deployment.yaml \
      --route routes/n0.route --readings "meters/$meter.csv" "${meter_flags[@]}"
  done
  until (($(grep -l '"set_up"' logs/m*.log | wc -l) == ${#meters[@]})); do
    ((EPOCHSECONDS < first_start + interval_seconds)) || { echo "key setup outlasted the first interval" >&2; exit 1; }
    sleep 1
  done
}

inject_faults() {
  local meter second_close=$((first_start + 2 * interval_seconds))
  sleep_until $((second_close - 2))
  if [[ $mode == relays ]]; then
    destroy_relay 1
    sleep_until $((second_close + 6))
    repair_routes 1 2
  else
    for meter in "${dark_meters[@]}"; do signal_host STOP "$meter"; done
    sleep_until $((second_close + 4))
    signal_host KILL fog-0
  fi
  sleep_until $((second_close + deadline_seconds))
}

# check_totals requires two exact totals by the deadline, which leave out at most one live reading.
check_totals() {
  FOGSUM_TOKEN=$(run_operator token create check --scopes totals,meters)
  export FOGSUM_TOKEN
  run_operator totals --format jsonl --included --from "$(date -u -d @$first_start +%FT%TZ)" \
    --to "$(date -u -d @$((first_start + 2 * interval_seconds)) +%FT%TZ)" >totals.jsonl
  jq -cs 'def to_seconds: (.[:19] + "Z" | fromdate) + ("0" + .[19:-1] | tonumber);
    to_entries[] | .key as $interval | .value | {$interval, status, included_count} + (select(.settled_at) | {
      settled_s: ((.settled_at | to_seconds) - (.interval_end | to_seconds) | . * 10 | round / 10),
      is_exact: (.total_wh == ($interval + 1) * ([.included[][1:] | tonumber] | add))}) // {$interval, reason}' \
    totals.jsonl | tee results.jsonl
  jq -es "length == 2 and all(.is_exact and .settled_s <= $deadline_seconds) and
    (map(.included_count) | add) >= $((2 * ${#meters[@]} - ${#dark_meters[@]} - 1))" results.jsonl >/dev/null
}

{
  build_network
  start_cluster
  start_meters
  if [[ $mode == channel ]]; then cap_mesh; fi
} >logs/setup.log
inject_faults
if [[ $mode == channel ]]; then
  run_on switch tc -s -j qdisc show dev channel |
    jq -c ".[0] | {carried_s: (.bytes * 8 / 1000 / $rate_kbps), packets, drops}"
fi
check_totals
if [[ $mode == relays ]]; then
  count_tree_datagrams | tee datagrams.json
  jq -e 'all(. > 0)' datagrams.json >/dev/null
fi
