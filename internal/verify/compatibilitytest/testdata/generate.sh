#!/usr/bin/env bash
# generate.sh COMMIT OUTPUT_DIRECTORY runs a trial of five meters with the program of COMMIT,
# and keeps the files that it stores. The directory 2c35205d is the output for
# 2c35205d. Earlier versions of this script made the directories beside it, and v1 for 48555e2. Never
# generate them again: add a directory for a later release, with other addresses. Their keys protect nothing.
#
# Meter m-N reads 100*N + OFFSET Wh, and m-5 has the first reading only.
#
#   OFFSET  Scheme    State of the interval
#   0       elgamal   published
#   1       elgamal   provisional; the center is then killed, which leaves its last log entry unapplied
#   2       elgamal   receipted by the fog nodes after the center stopped
#   3       paillier  encrypted by the meters after the fog nodes stopped
set -euo pipefail
source_directory=$(mktemp -d)
git -C "$(git rev-parse --show-toplevel)" archive "$1" | tar -x -C "$source_directory"
go build -C "$source_directory" -o deploy/ ./cmd/fogsum
export PATH=$source_directory/deploy:$PATH FOGSUM_CONFIG=deployment/operator-0/config.yaml
mkdir "$2"
cd "$2"
trap 'fogsum-trial stop; rm -r run "$source_directory"' EXIT

first_start=$(((EPOCHSECONDS / 10 + 3) * 10))
format_start() { date -u -d "@$((first_start + $1 * 10))" +%FT%TZ; }
sleep_past_deadline() { sleep $((first_start + $1 * 10 + 17 - EPOCHSECONDS)); }

fogsum authority init authority --trial
fogsum-trial keygen m-{1..5} >keys.csv
fogsum authority register authority keys.csv --manufacturer trial
printf '%s\n' meter,neighborhood,feeder,substation m-{1..5},elm,feeder-1,north >meters.csv
printf '%s\n' substation,ip_address north,127.0.89.20 south,127.0.89.21 east,127.0.89.22 >substations.csv
fogsum init deployment --meters meters.csv --keys keys.csv --substations substations.csv --root authority/root.yaml \
  --centers 127.0.89.10 --center-count 1 --interval 10s --cutoff 2s --deadline 5s --from "$(format_start 0)"
fogsum center bootstrap --config deployment/center-0/config.yaml
fogsum-trial start center-0 fog-{0..2}
fogsum authority sign authority deployment/initial.proposal --output initial.signed --yes --except size:elm --reason trial
fogsum roster apply initial.signed
fogsum neighborhood routes .
fogsum token create reader --scopes totals,meters >token.txt
for number in {1..5}; do
  echo interval_start,wh >"meters/m-$number.csv"
  for ((offset = 0; offset < (number < 5 ? 4 : 1); offset++)); do
    echo "$(format_start $offset),$((100 * number + offset))" >>"meters/m-$number.csv"
  done
done
fogsum-trial meters elm.route m-{1..5}
rm ./*.csv
sleep_past_deadline -1 # The meters have uploaded their keys for the next epoch.
fogsum roster rotate elm --scheme paillier --from "$(format_start 3)" --output rotation.proposal
fogsum authority sign authority rotation.proposal --output rotation.signed --yes
fogsum roster apply rotation.signed

sleep_past_deadline 1
for format in csv parquet; do
  fogsum totals --token-file token.txt --from "$(format_start 0)" --output outcomes.$format
done
fogsum totals --token-file token.txt --from "$(format_start 0)" --included --output outcomes.jsonl
fogsum backup create center.backup
kill -KILL "$(<run/center-0.pid)"
sleep_past_deadline 2
fogsum-trial stop fog-{0..2}
sleep_past_deadline 3
fogsum-trial stop
rm -r meters/*.csv
find . -iname lock -delete
