#!/bin/bash
# Runs the first day of a household data set through a cluster, and compares each
# published total with a sum that awk computes straight from the source file.
# Usage, from the repository's root: run.sh swiss|solar FILE DIR [SIM_RUN_FLAG...]
set -euo pipefail
data_set=${1:?expected swiss or solar} source_file=${2:?expected FILE} directory=${3:?expected DIR}
shift 3

mkdir -p "$directory"
go run ./scenarios/households "$data_set" "$source_file" >"$directory/readings.csv"
meter_count=$(tail -n +2 "$directory/readings.csv" | cut -d, -f1 | uniq | wc -l)
cat >"$directory/scenario.yaml" <<SCENARIO
neighborhoods: [{count: 1, meters: $meter_count}]
fog_nodes: 3
timing: {interval: 3s, cutoff: 2500ms, deadline: 6s}
arrivals: {burst: 1s}
readings: {file: readings.csv}
SCENARIO
go run ./cmd/fogsum sim run "$directory/scenario.yaml" --output "$directory/run" "$@"

awk -F, -v data_set="$data_set" '
  function add_row(first_column, column_count, sign) {
    interval_count = column_count
    for (i = 0; i < column_count; i++) sums[i] += sign * sprintf("%.0f", 1000 * $(first_column + i))
  }
  data_set == "swiss" && NR > 1 { add_row(2, 96, 1) }
  data_set == "solar" && NR == 3 { first_date = $5 }
  data_set == "solar" && NR > 2 && $5 == first_date { add_row(6, 48, $4 == "GG" ? -1 : 1) }
  END { for (i = 0; i < interval_count; i++) print sums[i] }
' "$source_file" >"$directory/expected.txt"
sed -E 's/.*"total_wh":([^,]*),.*/\1/' "$directory/run/results.jsonl" | diff "$directory/expected.txt" -
awk '{ negative_count += $1 < 0 } END { print NR " totals equal the sums of the source file; " negative_count " are negative" }' "$directory/expected.txt"
