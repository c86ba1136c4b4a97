# shellcheck shell=bash
# shellcheck disable=SC2154 # The test sets previous and previous_version, and defines restart_nodes and finalize_upgrade.
# No neighborhood has ten meters, so a total waits for all of them, and no result depends on the host's speed.
export FOGSUM_CONFIG=deployment/operator-0/config.yaml FOGSUM_TOKEN
interval_s=6

format_start() { date -u -d "@$(((EPOCHSECONDS / interval_s + $1) * interval_s))" +%FT%TZ; }
list_signatures() { sed -nE 's/.*"signature":"([0-9a-f]+)".*/\1/p' "$@" | sort; }

# sign_addition NEIGHBORHOOD DELAY writes NEIGHBORHOOD.signed, which adds a sixth meter in a new epoch.
sign_addition() {
  printf '%s\n' action,meter,neighborhood "add,$1-6,$1" >"$1.csv"
  # The planner refuses until the meters have uploaded their next keys.
  until fogsum roster change "$1.csv" --keys keys.csv --from "$2" --output "$1.proposal"; do sleep 1; done
  fogsum authority sign authority "$1.proposal" --output "$1.signed" --yes
}

start_export() {
  fogsum export outcomes >>run/export.log 2>&1 &
  export_pid=$!
}

# export_final FILE writes every total until now to FILE, once all are final and the continuous export has them too.
export_final() {
  local end
  end=$(format_start 0)
  until fogsum totals --from "$first_start" --to "$end" --included --format jsonl >"$1" &&
    ! grep -q '"final":false' "$1"; do sleep 0.5; done
  until [[ -z $(comm -23 <(list_signatures "$1") <(list_signatures outcomes/*.jsonl)) ]]; do sleep 0.5; done
}

echo '# The previous release sets up the deployment.'
PATH=$previous:$PATH
fogsum authority init authority --trial
fogsum-trial keygen {elm,oak,ash}-{1..6} >keys.csv
fogsum authority register authority keys.csv --manufacturer trial
printf '%s\n' meter,neighborhood,feeder,substation elm-{1..5},elm,f1,north oak-{1..5},oak,f2,south \
  ash-{1..5},ash,f1,north >meters.csv
printf '%s\n' substation,ip_address north,127.0.74.20 south,127.0.74.21 east,127.0.74.22 >substations.csv
first_start=$(format_start 8)
fogsum init deployment --meters meters.csv --keys keys.csv --substations substations.csv --root authority/root.yaml \
  --centers=127.0.74.{10..12} --interval ${interval_s}s --cutoff 2s --deadline 5s --from "$first_start"
for node in center-{0..2}; do fogsum center bootstrap --config "deployment/$node/config.yaml"; done
fogsum-trial start center-{0..2} fog-{0..2}
fogsum authority sign authority deployment/initial.proposal --output initial.signed --yes \
  --except=size:{elm,oak,ash} --reason trial
fogsum roster apply initial.signed
fogsum neighborhood routes routes
for name in elm oak ash; do fogsum-trial meters "routes/$name.route" "$name"-{1..5}; done
FOGSUM_TOKEN=$(fogsum token create export --scopes totals,meters)
start_export
until grep -qs '"published"' outcomes/*.jsonl; do sleep 0.5; done

echo '# One roster is scheduled, one is signed and not applied, and the time of a third passes.'
sign_addition ash 30s
FOGSUM_QUEUE=oak-queue sign_addition oak 24h # The default queue would add the change of ash.
FOGSUM_QUEUE=elm-queue sign_addition elm 60s
fogsum roster apply elm.signed
missed_start=$(format_start 6)

echo '# The totals of elm are withheld provisionally, and then all are pending.'
fogsum-trial stop elm-1
withheld_start=$(format_start 0)
until fogsum explain elm "$withheld_start" 2>&1 | grep -q 'Status: *withheld'; do sleep 0.5; done
fogsum-trial stop elm-{2..5} {oak,ash}-{1..5}
for format in csv parquet; do fogsum totals --from "$first_start" --output "previous.$format"; done
fogsum totals --from "$first_start" --included --output previous.jsonl
fogsum authority log authority >previous.log
fogsum backup create previous.backup
kill "$export_pid"
wait "$export_pid"
cat outcomes/*.jsonl >previous-export.txt

echo '# The upgrade.'
PATH=${PATH#*:}
# The manual's command reaches each node through these stand-ins.
mkdir stand-ins
# shellcheck disable=SC2016 # node restart sets the variable.
printf '%s\n' '#!/bin/sh' 'exec fogsum-trial restart "$FOGSUM_NODE"' >stand-ins/ssh
chmod +x stand-ins/ssh
PATH=$PWD/stand-ins:$PATH restart_nodes
fogsum roster apply oak.signed
finalize_upgrade
start_export
fogsum-trial meters routes/elm.route elm-{1..6}
for name in oak ash; do fogsum-trial meters "routes/$name.route" "$name"-{1..5}; done
until [[ $(format_start 0) > $missed_start ]]; do sleep 0.5; done
if fogsum roster apply ash.signed; then exit 1; fi
fogsum roster supersede --all --from 60s --output supersede.proposal
fogsum authority sign authority supersede.proposal --output supersede.signed --yes
fogsum roster apply supersede.signed
fogsum-trial meters routes/ash.route ash-6
fogsum authority log authority | head -n "$(wc -l <previous.log)" | diff - previous.log
for meter in elm-6 ash-6; do
  until fogsum meter show "$meter" | grep -q 'State: *reporting'; do sleep 0.5; done
done
export_final upgraded.jsonl
kill "$export_pid"
wait "$export_pid"

echo '# The backup of the previous release restores the upgraded cluster.'
fogsum-trial stop center-{0..2}
rm -r deployment/center-{0..2}/data
fogsum center restore previous.backup --config deployment/center-0/config.yaml --stopped-at "$(date -u +%FT%T.%NZ)" \
  --rosters oak.signed --rosters supersede.signed
fogsum-trial start center-{0..2}
FOGSUM_TOKEN=$(fogsum token create export-2 --scopes totals,meters)
fogsum upgrade status | grep "Cluster version: $previous_version"
until finalize_upgrade; do sleep 1; done # It is refused until each fog node has registered again.
start_export
sleep "$interval_s"
export_final restored.jsonl
kill "$export_pid"
wait "$export_pid"

fogsum roster show oak | grep '^oak-6 '
cat outcomes/*.jsonl >export.jsonl
fogsum verify previous.{csv,jsonl,parquet} {upgraded,restored,export}.jsonl --deployment deployment/deployment.yaml
[[ -z $(list_signatures export.jsonl | uniq -d) ]]
if grep -Fxvf export.jsonl previous-export.txt; then exit 1; fi
fogsum-trial stop
