# shellcheck shell=bash
# shellcheck disable=SC2154 # The test sets previous.
export FOGSUM_CONFIG=deployment/operator-0/config.yaml FOGSUM_TOKEN
current_path=$PATH
PATH=$previous:$PATH

# wait_until COMMAND... polls for up to 5 minutes.
wait_until() {
  for _ in {1..600}; do
    if "$@"; then return; fi
    sleep 0.5
  done
  echo "timeout: $*"
  exit 1
}

# The first row of this release's files also has the keys that it would omit, with null. The previous release
# trims the trailing zeros of settled_at.
export_published() {
  fogsum totals --from "$start_time" --included --format jsonl |
    sed -E '1s/(,"\w+":null)+}$/}/; s/\.000Z/Z/; s/(\.[0-9]*[1-9])0+Z/\1Z/' |
    grep '"published"' >"$1"
}
has_published() { export_published before.jsonl && (($(wc -l <before.jsonl) >= $1)); }
has_sealed() { (($(fogsum history status | sed -n 's/^Sealed count: *//p') >= $1)); }

# check_rows requires that the center serves each row of before.jsonl, unchanged and in order.
check_rows() {
  fogsum status --wait --timeout 5m >/dev/null
  export_published after.jsonl
  grep -Fxf before.jsonl after.jsonl | diff - before.jsonl
}

kill_center() {
  kill -KILL "$(<"run/center-$1.pid")"
  flock "run/center-$1.pid" true
}

echo '# The previous release publishes 24 totals.'
fogsum authority init authority --trial
fogsum-trial keygen m-{1..10} >keys.csv
fogsum authority register authority keys.csv --manufacturer trial
printf '%s\n' meter,neighborhood,feeder,substation m-{1..10},elm,f,s0 >meters.csv
printf '%s\n' substation,ip_address s0,127.0.74.20 s1,127.0.74.21 s2,127.0.74.22 >substations.csv
fogsum init deployment --meters meters.csv --keys keys.csv --substations substations.csv --root authority/root.yaml \
  --center-count 3 --centers=127.0.74.{10..12} --interval 2s --cutoff 700ms --deadline 1800ms --from 30s
start_time=$(date -u +%FT%TZ)
for node in center-{0..2}; do fogsum center bootstrap --config "deployment/$node/config.yaml"; done
fogsum-trial start center-{0..2} fog-{0..2}
fogsum authority sign authority deployment/initial.proposal --output initial.signed --yes --except size:elm --reason trial
fogsum roster apply initial.signed
fogsum neighborhood routes routes
fogsum-trial meters routes/elm.route m-{1..10}
FOGSUM_TOKEN=$(fogsum token create test --scopes totals,meters)
wait_until has_published 24

echo '# This release seals them, while its nodes are killed in turn.'
PATH=$current_path
fogsum-trial restart center-{0..2} fog-{0..2}
fogsum status --wait --timeout 5m >/dev/null
if fogsum history set --segment-size 8s; then exit 1; fi
fogsum upgrade finalize
fogsum history set --segment-size 8s
for round in {1..12}; do
  sleep "0.$((round % 9 + 1))"
  kill_center $((round % 3))
  fogsum-trial start "center-$((round % 3))"
done
wait_until has_sealed 24
check_rows

echo '# Each disk is erased in turn, once the previous one has its segments again.'
for node in {0..2}; do
  kill_center "$node"
  rm -r "deployment/center-$node/data"
  fogsum-trial start "center-$node"
  check_rows
done

# manual: fogsum history set
fogsum history status | grep -E '^Keep lists: +90d$'

echo '# A directory of backups restores the history.'
fogsum backup create backups/ | grep -F 'copied now'
fogsum backup create backups
fogsum-trial stop center-{0..2}
rm -r deployment/center-{0..2}/data
fogsum center restore backups --config deployment/center-0/config.yaml --stopped-at "$(date -u +%FT%T.%NZ)"
fogsum-trial start center-{0..2}
FOGSUM_TOKEN=$(fogsum token create test --scopes totals,meters)
check_rows
fogsum-trial stop
