# shellcheck shell=bash
# shellcheck disable=SC2154 # The test sets previous, previous_version, latest_version, upgrade_order, rollback_order and final_order.
export FOGSUM_CONFIG=deployment/operator-0/config.yaml FOGSUM_TOKEN
current=$(dirname "$(command -v fogsum)")
interval_s=15

# run_release DIRECTORY COMMAND... runs a command with the programs of one release.
run_release() { PATH=$1:$PATH "${@:2}"; }

# expect_failure PATTERN COMMAND... requires that a command fails with a matching message.
expect_failure() {
  local output
  if output=$("${@:2}" 2>&1); then echo "${*:2} succeeded" && exit 1; fi
  grep -E -e "$1" <<<"$output" || { echo "$output" && exit 1; }
}

format_start() { date -u -d "@$(((EPOCHSECONDS / interval_s + $1) * interval_s))" +%FT%TZ; }

# restart_with DIRECTORY NAME... gives each node or meter in turn the release in DIRECTORY.
restart_with() {
  local name
  for name in "${@:2}"; do
    echo "$(date +%T) $name: ${1##*/}"
    case $name in
    center-* | fog-*)
      fogsum node restart "$name" --timeout 3m --command "PATH='$1':\$PATH fogsum-trial restart $name" >/dev/null
      ;;&
    center-*) # This node proposes an entry, which each other node must apply.
      fogsum token create "writer-$((++token_count))" --scopes totals --config "deployment/operator-0/$name.yaml" >/dev/null
      ;;
    elm-* | oak-*)
      fogsum-trial stop "$name"
      run_release "$1" fogsum-trial meters "routes/${name%-*}.route" "$name"
      ;;
    esac
    sleep 1
  done
}

# rotate_epoch NEIGHBORHOOD schedules a new epoch with the current release, and sets rotation_start.
rotate_epoch() {
  rotation_start=$(format_start 4)
  fogsum roster rotate "$1" --from "$rotation_start" --output "$1.proposal"
  fogsum authority sign authority "$1.proposal" --output "$1.signed" --yes
  fogsum roster apply "$1.signed"
}

# generate_load DIRECTORY reads and writes with the commands of one release, until the file load-stop exists.
generate_load() {
  local name=load-${1##*/} round=0
  while [[ ! -e load-stop ]]; do
    run_release "$1" fogsum token create "$name-$((++round))" --scopes totals --timeout 3m
    run_release "$1" fogsum token revoke "$name-$round" --timeout 3m
    run_release "$1" fogsum totals --from "$(<first-start)"
    sleep 1
  done >/dev/null
}

echo '# The previous release sets up the deployment.'
PATH=$previous:$PATH
fogsum authority init authority --trial
fogsum-trial keygen elm-{1..20} {oak,ash}-{1..10} >keys.csv
fogsum authority register authority keys.csv --manufacturer trial
printf '%s\n' meter,neighborhood,feeder,substation elm-{1..20},elm,f1,north oak-{1..10},oak,f2,south \
  ash-{1..10},ash,f1,north >meters.csv
printf '%s\n' substation,ip_address north,127.0.74.20 south,127.0.74.21 east,127.0.74.22 >substations.csv
fogsum init deployment --meters meters.csv --keys keys.csv --substations substations.csv --root authority/root.yaml \
  --centers=127.0.74.{10..12} --interval ${interval_s}s --cutoff 5s --deadline 14s --from "$(format_start 1)"
for number in {0..2}; do
  fogsum center bootstrap --config "deployment/center-$number/config.yaml"
  awk -v own=".1$number:7410" '!/:7410$/ || index($0, own)' "$FOGSUM_CONFIG" >"deployment/operator-0/center-$number.yaml"
done
fogsum-trial start center-{0..2} fog-{0..2}
fogsum authority sign authority deployment/initial.proposal --output initial.signed --yes \
  --except size:elm --except size:oak --except size:ash --reason trial
fogsum roster apply initial.signed
fogsum neighborhood routes routes
for name in elm oak ash; do fogsum-trial meters "routes/$name.route" "$name"-{1..10}; done
fogsum-trial meters routes/elm.route elm-{11..20}
FOGSUM_TOKEN=$(fogsum token create reader --scopes totals,meters)
for name in elm oak ash; do
  until fogsum explain "$name" latest 2>&1 | grep -q 'Status: *published'; do sleep 0.5; done
done
format_start 0 >first-start
fogsum-trial stop elm-20 # Each total of elm now stays open until the cutoff, so restarts interrupt it.

echo '# The totals of ash stay provisional throughout. Only the fog nodes keep the last report of ash-3.'
fogsum-trial stop ash-{1,2}
pending_start=$(format_start 0)
echo "$pending_start" >pending-start
until fogsum explain ash "$pending_start" 2>&1 | grep -q 'Status: *withheld'; do sleep 0.5; done
fogsum-trial stop ash-3
PATH=${PATH#*:}
token_count=0
"$previous/fogsum" export outcomes >>run/export.log 2>&1 &
export_pid=$!
generate_load "$previous" &
previous_load=$!
generate_load "$current" &
current_load=$!

echo '# An upgrade and a rollback.'
fogsum upgrade status | tee status.txt
grep -E "^center +\S+ +$previous_version +3 " status.txt
outdated="supports only version $previous_version"
outdated_center="node at .* $outdated|center-. has $previous_version: use the same release"
expect_failure "$outdated_center" fogsum upgrade finalize
restart_with "$current" "${upgrade_order[@]}"
fogsum upgrade status | grep 'run fogsum upgrade finalize'
kill "$export_pid"
wait "$export_pid"
fogsum export outcomes >>run/export.log 2>&1 &
export_pid=$!
restart_with "$previous" "${rollback_order[@]}"

echo '# The upgraded operator and authority work with the previous servers. The key setup spans the next restarts.'
rotate_epoch elm

echo '# The finalization waits for the last node, and for one that is down.'
for name in "${final_order[@]}"; do
  case $name in center-* | fog-*)
    expect_failure "$name $outdated|$outdated_center" fogsum upgrade finalize
    ;;
  esac
  restart_with "$current" "$name"
done
fogsum-trial meters routes/ash.route ash-{1,2}
fogsum-trial stop center-2
expect_failure 'center-2 does not answer' fogsum upgrade finalize
fogsum upgrade status | grep -E '^center +unreachable .* center-2'
fogsum-trial start center-2
fogsum status --wait --timeout 3m >/dev/null
fogsum upgrade status | grep "Cluster version: $previous_version"
fogsum upgrade finalize
fogsum upgrade finalize
fogsum upgrade status | grep "Cluster version: $latest_version"

echo '# A new epoch starts with meters of both releases, which state their capabilities in its sync.'
rotate_epoch oak

echo '# A late rollback affects only its own node.'
fogsum-trial stop center-1
expect_failure "format version $latest_version" \
  timeout 120 "$previous/fogsum" center --config deployment/center-1/config.yaml
fogsum-trial start center-1
run_release "$previous" fogsum-trial restart fog-2
until grep -q "supports only cluster version $previous_version" run/fog-2.log; do sleep 0.5; done
fogsum-trial restart fog-2
fogsum status --wait --timeout 3m >/dev/null

echo '# A new center node of the previous release gets no vote.'
fogsum node add --center 127.0.74.13
expect_failure "format version $latest_version" \
  timeout 120 "$previous/fogsum" center --config deployment/center-3/config.yaml
fogsum status --json | tr -d ' \n' | grep -o '"node":3,"rpc_address":"[^"]*","voter":false'
fogsum-trial start center-3
fogsum status --wait --timeout 3m >/dev/null

end=$(date -u -d "$rotation_start + $interval_s seconds" +%FT%TZ)
until [[ $(format_start 0) > $rotation_start ]]; do sleep 0.5; done
[[ $end > $(format_start 0) ]] || end=$(format_start 0)
until fogsum totals --from "$(<first-start)" --to "$end" --included --format jsonl >final.jsonl &&
  ! grep -q '"final":false' final.jsonl; do sleep 0.5; done
fogsum upgrade status --neighborhood oak | tee status.txt
if ((previous_version == 4)); then # That firmware states no capabilities.
  grep -E '^- +3 +oak-1 oak-2 oak-3$' status.txt
  grep -E '^base subtotals overload supply_statements +7 ' status.txt
else
  grep -E '^base subtotals overload supply_statements +10 ' status.txt
fi
for format in csv parquet; do fogsum totals --from "$(<first-start)" --to "$end" --output "final.$format"; done
for release in "$current" "$previous"; do
  run_release "$release" fogsum verify final.{jsonl,csv,parquet} --deployment deployment/deployment.yaml
done
touch load-stop
wait "$previous_load"
wait "$current_load"

echo '# The export, which changed its release too, has each outcome once.'
list_signatures() { sed -nE 's/.*"signature":"([0-9a-f]+)".*/\1/p' "$@" | sort; }
until [[ -z $(comm -23 <(list_signatures final.jsonl) <(list_signatures outcomes/*.jsonl)) ]]; do sleep 0.5; done
kill "$export_pid"
wait "$export_pid"
[[ -z $(list_signatures outcomes/*.jsonl | uniq -d) ]]

echo '# The center nodes stop at one log index, so that the test can compare their records.'
fogsum-trial stop fog-{0..2}
list_indexes() {
  for number in {0..2}; do fogsum status --json --config "deployment/operator-0/center-$number.yaml" | grep applied_index; done
}
until sleep 1 && (($(list_indexes | tr -d ' ' | sort -u | wc -l) == 1)); do :; done
fogsum-trial stop
