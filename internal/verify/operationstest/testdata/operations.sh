# shellcheck shell=bash
# shellcheck disable=SC2016 # The restart command expands its own variable.
# The machines, meters and files around docs/operations.md. Each "manual:" line stands for
# the block of that page that starts with its text.

# fogsum appends what fits a command of the manual to the trial. The last value of a flag wins.
fogsum() {
  case "$1 ${2:-}" in
  'init deployment') command fogsum "$@" --interval 6s --cutoff 2s --deadline 5s --from 20s ;;
  'authority sign') command fogsum "$@" --yes "${exceptions[@]}" ;;
  'roster change') command fogsum "$@" --from 18s --yes ;;
  'roster rotate') until command fogsum "$@" --from 18s; do sleep 1; done ;;
  'mesh set') command fogsum "$@" --cutoff 3s --deadline 5500ms ;;
  'node restart') command fogsum "$@" --command 'fogsum-trial restart $FOGSUM_NODE' ;;
  'center restore') command fogsum "$@" --config deployment/center-0/config.yaml --stopped-at "$stop_time" ;;
  *) command fogsum "$@" ;;
  esac
}

wait_until_output() { until fogsum "${@:2}" | grep -- "$1"; do sleep 0.5; done; }

register_meters() {
  fogsum-trial keygen "$@" >keys.csv
  fogsum authority register authority keys.csv --manufacturer trial
}

fogsum authority init authority --trial
cp authority/root.yaml .
register_meters elm-{1..40} oak-{1..12}
printf '%s\n' meter,neighborhood,feeder,substation elm-{1..40},elm,feeder-1,north oak-{1..12},oak,feeder-2,south >meters.csv
printf '%s\n' substation,ip_address,failure_domain \
  north,192.0.2.20,ring-1 south,192.0.2.21,ring-2 east,192.0.2.22,ring-3 >substations.csv
# manual: fogsum init
for node in center-{0..5}; do fogsum center bootstrap --config "deployment/$node/config.yaml"; done
fogsum-trial start center-{0..5} fog-{0..2}
exceptions=(--except size:elm --except size:oak --reason trial)
# manual: fogsum authority review authority deployment/initial.proposal
# manual: fogsum neighborhood routes
fogsum-trial meters routes/elm.route elm-{1..40}
fogsum-trial meters routes/oak.route oak-{1..12}
wait_until_output 'Status: *published' explain elm latest
# manual: FOGSUM_TOKEN=$(fogsum token create billing

register_meters elm-41 oak-13 ash-{1..9}
printf '%s\n' action,meter,replaces,neighborhood,feeder,substation swap,elm-41,elm-7 add,oak-13,,oak retire,oak-2 \
  add,ash-{1..9},,ash,feeder-2,east move,oak-3,,ash >changes.csv
exceptions=(--except size:oak --except size:ash --except move:ash --reason trial)
# manual: fogsum roster change
fogsum neighborhood routes routes
fogsum-trial meters routes/elm.route elm-41
fogsum-trial meters routes/oak.route oak-13
fogsum-trial meters routes/ash.route ash-{1..9}
wait_until_output 'Status: *published' explain ash latest
fogsum-trial stop elm-7 oak-2
export state=meters/elm-7
# manual: fogsum meter retire

echo '# elm-9 is dark throughout a rotation.'
fogsum-trial stop elm-9
exceptions=()
# manual: fogsum roster rotate
# manual: fogsum roster renew
# manual: fogsum mesh set

# manual: fogsum node replace
fogsum-trial start fog-3 center-6
# manual: fogsum node drain fog-0
fogsum-trial stop fog-0 center-1
printf '%s\n' substation,ip_address,failure_domain west,192.0.2.24,ring-3 >west.csv
# manual: fogsum node add
fogsum-trial start fog-4
wait_until_output 'fog-4 *up' node list
fogsum-trial stop fog-2
# manual: fogsum node drain fog-2
# manual: fogsum repair suspend

# manual: fogsum certificate add-ca
# manual: FOGSUM_TOKEN=$(fogsum token create billing-2

# manual: fogsum backup create
backup_time=$(date -u -d '-1 minute' +%FT%TZ)
echo '# The center stops with every closed interval exported, and at least half a cutoff before the next close.'
sleep 12
centers=(center-{0,2,3,4,5,6})
while sleep 0.2; do
  open_interval=$((EPOCHSECONDS / 6))
  fogsum totals --from "$backup_time" --included --output outcomes.jsonl || continue
  if grep -q pending outcomes.jsonl; then continue; fi
  fogsum-trial stop "${centers[@]}"
  stop_time=$(date -u +%FT%T.%NZ)
  if (((EPOCHSECONDS + 1) / 6 == open_interval)); then break; fi
  fogsum-trial start "${centers[@]}"
  fogsum status --wait
done
rm -r deployment/center-*/data
# manual: fogsum center restore
fogsum-trial start "${centers[@]}"
# manual: FOGSUM_TOKEN=$(fogsum token create billing-3

wait_until_output 'Missing: .*elm-9' explain elm $((open_interval - 1))
# manual: fogsum status
fogsum-trial meters routes/elm.route elm-9

echo '# The alerts on backups and on the export have their metrics.'
fogsum backup create center.backup
FOGSUM_TOKEN=$(fogsum token create export --scopes totals,meters)
export FOGSUM_TOKEN
command fogsum export outcomes >>run/export.log 2>&1 &
postgres_token=$(fogsum token create postgres --scopes totals)
FOGSUM_TOKEN=$postgres_token command fogsum export outcomes-2 --included=false >>run/export-2.log 2>&1 &

sleep 18
end_time=$(date -u -d "@$((EPOCHSECONDS / 6 * 6))" +%FT%TZ)
for _ in {1..60}; do
  fogsum totals --from "$(date -u -d '-10 minutes' +%FT%TZ)" --to "$end_time" --included --output final.jsonl
  grep -q pending final.jsonl || break
  sleep 1
done
fogsum verify --deployment deployment/deployment.yaml final.jsonl
fogsum roster apply rotation.signed
revoked_token=$(fogsum token create revoked)
fogsum token revoke revoked
if FOGSUM_TOKEN=$revoked_token fogsum totals; then exit 1; fi
