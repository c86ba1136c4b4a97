# shellcheck shell=bash
# Starts a cluster with an archive and short segments, and defines the steps of TestRestoreSequence.

fogsum authority init authority --trial
fogsum-trial keygen {elm,oak}-{1..6} >keys.csv
fogsum authority register authority keys.csv --manufacturer trial
printf '%s\n' meter,neighborhood,feeder,substation elm-{1..6},elm,feeder-0,s0 oak-{1..6},oak,feeder-1,s1 >meters.csv
printf '%s\n' substation,ip_address s0,127.0.74.20 s1,127.0.74.21 s2,127.0.74.22 >substations.csv
fogsum init deployment --meters meters.csv --keys keys.csv --substations substations.csv --root authority/root.yaml \
  --center-count 1 --centers=127.0.74.10 --interval 3s --cutoff 1200ms --deadline 2700ms --from 20s
export FOGSUM_CONFIG=deployment/operator-0/config.yaml FOGSUM_TOKEN
center_config=deployment/center-0/config.yaml
start_time=$(date -u +%FT%TZ)
fogsum center bootstrap --config $center_config
fogsum-trial start center-0 fog-{0..2}
fogsum center archive archive >run/center-archive.log 2>&1 &
fogsum authority sign authority deployment/initial.proposal --output initial.signed --yes --reason trial \
  --except size:elm --except size:oak
fogsum roster apply initial.signed
fogsum history set --segment-size 12s --yes
fogsum neighborhood routes routes
fogsum-trial meters routes/elm.route elm-{1..6}
fogsum-trial meters routes/oak.route oak-{1..6}
FOGSUM_TOKEN=$(fogsum token create test --scopes totals,meters)
touch rows.jsonl audit.jsonl
roster_flags=()

# wait_for_totals waits until each neighborhood has published an interval that starts after the call.
wait_for_totals() {
  local from
  from=$(date -u -d '3 seconds' +%FT%TZ)
  for name in elm oak; do
    until fogsum totals --from "$from" --format jsonl 2>/dev/null | grep "\"neighborhood\":\"$name\"" |
      grep -q '"published"'; do sleep 0.5; done
  done
}

# rotate_roster NEIGHBORHOOD returns once the new epoch has begun.
rotate_roster() {
  local path=rotation-${#roster_flags[@]}.signed
  fogsum roster rotate "$1" --from 18s --output rotation.proposal
  fogsum authority sign authority rotation.proposal --output "$path" --yes
  fogsum roster apply "$path"
  roster_flags+=(--rosters "$path")
  sleep 21
}

take_backup() {
  wait_for_totals
  until fogsum status | grep -q 'Archive: *current'; do sleep 0.5; done
  fogsum backup create backups/
  until_position=$(fogsum backup list archive | awk '/^Generation/ {generation = $2} END {print generation ":" $1}')
}

list_rows() { fogsum totals --from "$start_time" --included --format jsonl | grep '"final":true'; }

# The last change waits for the archive, which then has every audit record that was read.
record_answers() {
  wait_for_totals
  list_rows >>rows.jsonl
  fogsum audit --json >>audit.jsonl
  fogsum token revoke test
}

erase_center() {
  fogsum-trial stop center-0
  rm -rf old-data
  mv deployment/center-0/data old-data
}

# restore_from archive|until|backup|bootstrap
restore_from() {
  echo "# A restore from $1"
  erase_center
  local source=(archive)
  case $1 in
  until) source+=(--until "$until_position") ;;
  backup)
    source=(backups --stopped-at "$(date -u +%FT%T.%NZ)" --segments old-data "${roster_flags[@]}")
    : >audit.jsonl
    ;;
  bootstrap)
    fogsum center bootstrap --config $center_config
    fogsum-trial start center-0
    # An archive that has followed a restore stops this center, and the backup then fails.
    fogsum backup create backups/ --timeout 10s >backup.txt 2>&1 || true
    grep -e previous- -e superseded backup.txt
    erase_center
    ;;
  esac
  fogsum center restore "${source[@]}" --config $center_config
  fogsum-trial start center-0
  FOGSUM_TOKEN=$(fogsum token create test --scopes totals,meters)
  wait_for_totals
  for _ in {1..120}; do
    if list_rows >actual.jsonl && ! grep -qFxvf actual.jsonl rows.jsonl; then break; fi
    sleep 0.5
  done
  fogsum audit --json >>actual.jsonl
  if grep -Fxvf actual.jsonl rows.jsonl audit.jsonl; then
    echo 'these answers are lost or changed'
    exit 1
  fi
  echo "$(sort -u rows.jsonl | wc -l) rows and $(sort -u audit.jsonl | wc -l) audit records are unchanged"
}
