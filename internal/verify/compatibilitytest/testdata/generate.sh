#!/usr/bin/env bash
# generate.sh COMMIT OUTPUT_DIRECTORY runs a trial of five meters with the program
# of COMMIT, and keeps the files that it stores. v1 is the output for 48555e2, without
# fog-1 and fog-2 and on 127.0.74.0/24. ../../operationstest/testdata/cd17f01 is that for cd17f01. Never
# generate them again: add a directory for a later release. Their keys protect nothing.
#
# Meter m-N reads 100*N + OFFSET Wh, and m-5 has the first reading only.
#
#   OFFSET  Scheme    State of the interval
#   0       elgamal   published
#   1       elgamal   withheld
#   2       elgamal   acked by the fog nodes after the center stopped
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
apply_proposal() {
  fogsum authority sign authority "$1" --output "$2" --yes
  fogsum roster apply "$2"
}

fogsum authority init authority
fogsum-trial keygen m-{1..5} >keys.csv
printf '%s\n' meter,neighborhood,feeder,substation m-{1..5},elm,feeder-1,north >meters.csv
printf '%s\n' substation,ip_address north,127.0.75.20 south,127.0.75.21 east,127.0.75.22 >substations.csv
fogsum init deployment --meters meters.csv --keys keys.csv --substations substations.csv --authority-key authority/public-key.txt \
  --centers 127.0.75.10 --interval 10s --cutoff 2s --deadline 5s --from "$(format_start 0)"
fogsum center bootstrap --config deployment/center-0/config.yaml
fogsum-trial start center-0 fog-{0..2}
apply_proposal deployment/initial.proposal initial.signed
# After a restart, the database has both a table and a write-ahead log.
fogsum-trial restart center-0
fogsum roster rotate elm --scheme paillier --from "$(format_start 3)" --output rotation.proposal
apply_proposal rotation.proposal rotation.signed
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

sleep_past_deadline 1
for format in csv parquet; do
  fogsum totals --token-file token.txt --from "$(format_start 0)" --output outcomes.$format
done
fogsum totals --token-file token.txt --from "$(format_start 0)" --included --output outcomes.jsonl
fogsum backup create center.backup
fogsum-trial stop center-0
sleep_past_deadline 2
fogsum-trial stop fog-{0..2}
sleep_past_deadline 3
fogsum-trial stop
rm -r meters/*.csv
find . -iname lock -delete
