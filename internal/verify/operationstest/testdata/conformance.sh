# shellcheck shell=bash
# Runs the Python meter of $CONFORMANCE_DIRECTORY beside six Go meters, for one
# interval of each scheme. All seven are holders, and a total needs six answers.
# go-6 is paused before the Python meter reports, and no set can be frozen without
# that report, so each total needs its share.
# If $PYTHON_VARH is set, the first interval has reactive energy, which the second scheme ends.
first_interval=$((EPOCHSECONDS / 8 + 3))
second_interval=$((first_interval + 4))
reactive_flags=(${PYTHON_VARH:+--reactive})

format_start() { date -u -d "@$(($1 * 8))" +%FT%TZ; }

# wait_until COMMAND... fails after 90 s.
wait_until() {
  local deadline=$((SECONDS + 90))
  until "$@"; do
    ((SECONDS < deadline)) || { echo "timeout: $*" && return 1; }
    sleep 0.2
  done
}

start_go_meter() {
  GOMAXPROCS=2 fogsum meter run --state "meters/$1" --deployment deployment/deployment.yaml \
    --route routes/elm.route --listen 127.0.0.1:0 --spread 100ms "${reactive_flags[@]}" "${@:2}" >>"run/$1.log" 2>&1 &
}

has_passed() { ((EPOCHSECONDS >= $1)); }

export_final_total() {
  fogsum totals --to "$(format_start $(($1 + 1)))" --included --output "$2" && grep -q '"final":true' "$2"
}

# run_interval INTERVAL PYTHON_READING_WH OUTPUT_FILE
run_interval() {
  # No ack precedes the freeze, so go-6 gets half of the cutoff to report.
  wait_until has_passed $((($1 + 1) * 8 + 2))
  kill -STOP "$paused_pid"
  echo "$1 $2 ${PYTHON_VARH:-} 8" >&3
  wait_until export_final_total "$1" "$3"
  kill -CONT "$paused_pid"
  wait_until grep -q "included $1" run/python.log
}

fogsum authority init authority --trial
fogsum-trial keygen go-{1..6} >keys.csv
root_id=$(fogsum authority root id authority/root.yaml)
exec 3> >(exec python3 -B "$CONFORMANCE_DIRECTORY/main.py" "$root_id" deployment/deployment.yaml routes/elm.route \
  "${reactive_flags[@]}" >run/python.log 2>&1)
trap 'cat run/python.log' EXIT
wait_until test -s run/python.log
echo "python,$(<run/python.log)" >>keys.csv
start_single_neighborhood --interval 8s --cutoff 4s --deadline 7s --scheme elgamal "${reactive_flags[@]}" \
  --from "$(format_start $first_interval)"
FOGSUM_TOKEN=$(fogsum token create conformance --scopes totals,meters)
export FOGSUM_TOKEN

printf '%s\n' "interval_start,wh${PYTHON_VARH:+,kvarh}" "$(format_start $first_interval),1000${PYTHON_VARH:+,-0.25}" \
  "$(format_start $second_interval),1000${PYTHON_VARH:+,-0.25}" >both.csv
for name in go-{1..6}; do start_go_meter "$name" --readings both.csv; done
paused_pid=$!
echo start >&3
wait_until grep -q 'key_stored 2' run/python.log

# The Python meter has synced, so it must discover this epoch by itself.
wait_until fogsum roster rotate elm --scheme paillier --from "$(format_start $second_interval)" \
  --output rotation.proposal
fogsum authority sign authority rotation.proposal --output rotation.signed --yes
fogsum roster apply rotation.signed

run_interval $first_interval -8388608 elgamal.jsonl
echo "outage $((second_interval - 1))" >&3
run_interval $second_interval 123457 paillier.jsonl

# The Python meter's statement has the slot of the second epoch, and concerns the three last totals of the first.
has_statement() {
  fogsum totals --from "$(format_start $((first_interval + 1)))" --to "$(format_start $second_interval)" \
    --format jsonl | grep -c '"no_supply_count":1' | grep -qx 3
}
wait_until has_statement
