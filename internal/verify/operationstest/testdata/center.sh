# shellcheck shell=bash

# wait_for_new_total returns once the export has one more published total.
wait_for_new_total() {
  local count
  count=$(grep -rsh '"published"' outcomes | grep -c '') || true
  until (($(grep -rsh '"published"' outcomes | grep -c '') > count)); do sleep 0.1; done
}

start_export() {
  fogsum export outcomes >>run/export.log 2>&1 &
  export_pid=$!
}

fogsum authority init authority --trial
fogsum-trial keygen m-{1..10} >keys.csv
fogsum authority register authority keys.csv --manufacturer trial
printf '%s\n' 'Meter Number,Neighborhood,Feeder No.,Substation' m-{1..10},0042,f,s0 >meters.csv
printf '%s\n' substation,ip_address s0,127.0.74.20 s1,127.0.74.21 s2,127.0.74.22 >substations.csv
start_time=$(date -u +%FT%TZ)
fogsum init deployment --meters meters.csv --keys keys.csv --substations substations.csv --root authority/root.yaml \
  --centers=127.0.74.{10..14} --interval 6s --cutoff 2s --deadline 5s --from 20s
export FOGSUM_CONFIG=deployment/operator-0/config.yaml FOGSUM_TOKEN
for node in center-{0..4}; do fogsum center bootstrap --config "deployment/$node/config.yaml"; done
fogsum-trial start center-{0..4} fog-{0..2}
fogsum authority sign authority deployment/initial.proposal --output first.signed --yes --except size:0042 --reason trial
fogsum roster apply first.signed
fogsum neighborhood routes routes
fogsum-trial meters routes/0042.route m-{1..10}
FOGSUM_TOKEN=$(fogsum token create export --scopes totals,meters)
start_export

echo '# A spreadsheet has removed the leading zeros of a neighborhood.'
printf '%s\n' action,meter,neighborhood,feeder,substation move,m-1,42,f,s0 >changes.csv
fogsum roster change changes.csv --from 2m --output changes.proposal 2>&1 | grep 'spreadsheet makes of "0042"'

echo '# A command that restarts nothing is noticed.'
fogsum node restart center-1 --timeout 4s --command true 2>&1 | grep 'center-1 has not restarted'

echo '# A paused node delays no command for long.'
kill -STOP "$(<run/center-0.pid)"
pause_time=$EPOCHSECONDS
fogsum token create paused --scopes totals >/dev/null
kill -CONT "$(<run/center-0.pid)"
((EPOCHSECONDS - pause_time < 20))
fogsum status --wait >/dev/null
kill -STOP "$(<run/center-0.pid)"
fogsum token list >/dev/null
pause_time=$EPOCHSECONDS
fogsum node list | grep 'center-0 .*unreachable'
kill -CONT "$(<run/center-0.pid)"
((EPOCHSECONDS - pause_time < 15))

echo '# Each of two concurrent changes of a mesh takes effect.'
for _ in {1..10}; do
  fogsum mesh set s0 --cutoff 2100ms &
  fogsum mesh set s0 --deadline 5100ms
  wait $!
  fogsum mesh list | grep '2.1s *5.1s'
  fogsum mesh set s0 --cutoff 0s --deadline 0s
done

echo '# Five nodes grow to six.'
fogsum node add --center 127.0.74.15
fogsum-trial start center-5
until fogsum node list | grep 'center-5 *ready'; do sleep 0.2; done
fogsum backup create center.backup
until fogsum roster rotate 0042 --from 18s --output rotation.proposal; do sleep 1; done
fogsum authority sign authority rotation.proposal --output rotation.signed --yes
fogsum roster apply rotation.signed
rotation_time=$((EPOCHSECONDS + 30))
fogsum neighborhood update 0042 --feeder after-backup --yes
until grep -rsq '"after-backup".*"published"' outcomes; do sleep 0.1; done
wait_for_new_total

echo '# After a power cut, one node is absent and two have empty disks.'
for node in center-{0..5}; do kill -KILL "$(<"run/$node.pid")"; done
kill -KILL "$export_pid"
wait "$export_pid" || true
for node in center-{0..5}; do flock "run/$node.pid" true; done
rm -r deployment/center-{1,2}/data
fogsum-trial start center-{1..5}
time fogsum token list
start_export
wait_for_new_total

until ((EPOCHSECONDS > rotation_time)); do sleep 0.5; done
wait_for_new_total # It has the epoch that the backup lacks.

echo '# Every disk is lost, and the fog nodes, which have copies of the outcomes, are down.'
fogsum-trial stop center-{1..5} fog-{0..2}
stop_time=$(date -u +%FT%T.%NZ)
rm -r deployment/center-{0,1,2,3,5}/data
fogsum center restore center.backup --config deployment/center-0/config.yaml --stopped-at "$stop_time" --rosters rotation.signed

echo '# One node was not erased, and status names it.'
fogsum-trial start center-{0..5}
until fogsum status 2>&1 | tee status.txt | grep 'center-4 at .* is stale'; do sleep 0.5; done
cat status.txt
grep 'Remedy: *the data on center-4 is not from the same restore .* move its data directory away' status.txt
[[ $(grep -c 'is stale' status.txt) == 1 ]]
fogsum-trial stop center-4
mv deployment/center-4/data stale-data
fogsum-trial start center-4

echo '# A dismissed hold is no finding, and the copies still fill it.'
until fogsum status | grep restore_hold; do sleep 0.5; done
fogsum backup dismiss 0042
while fogsum status | grep restore_hold; do sleep 0.5; done
fogsum-trial start fog-{0..2}
until grep -s 'imported outcome copies' run/center-*.log; do sleep 0.2; done
if wait "$export_pid"; then exit 1; fi # The restore has revoked its token.
FOGSUM_TOKEN=$(fogsum token create export-2 --scopes totals,meters)
start_export
wait_for_new_total

echo '# The export has each outcome of the center, once and with the same feeder.'
list_signatures() { sed -nE 's/.*("feeder":"[^"]*").*("signature":"[0-9a-f]+").*/\1 \2/p' "$@" | sort; }
until fogsum totals --from "$start_time" --output all.jsonl &&
  [[ $(list_signatures all.jsonl) == "$(list_signatures outcomes/*.jsonl)" ]]; do sleep 0.5; done
kill "$export_pid"
wait "$export_pid"
fogsum verify --deployment deployment/deployment.yaml outcomes/*.jsonl
cat run/export.log
fogsum-trial stop
