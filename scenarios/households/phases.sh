#!/bin/bash
# Runs the first day of the Swiss homes, labelled A, B and C in turn, through a cluster with storms and
# leader crashes. It compares each subtotal with a sum that awk computes straight from the source file.
# Usage, from the repository's root: phases.sh FILE DIR [SIM_RUN_FLAG...]
set -euo pipefail
source_file=${1:?expected FILE} directory=${2:?expected DIR}
shift 2

mkdir -p "$directory"
go run ./scenarios/households swiss "$source_file" >"$directory/readings.csv"
cat >"$directory/scenario.yaml" <<SCENARIO
neighborhoods: [{count: 1, meters: $(($(wc -l <"$source_file") - 1)), subtotals: 3}]
fog_nodes: 3
timing: {interval: 3s, cutoff: 2500ms, deadline: 12s}
arrivals: {burst: 1s}
readings: {file: readings.csv}
faults:
  - {interval: 20, at: -200ms, for: 60s, action: meters_dark, fraction: 0.08, contiguous: true}
  - {interval: 25, at: 2400ms, for: 15s, action: kill, fog: [0], disk: empty}
  - {interval: 60, at: -200ms, for: 30s, action: meters_dark, fraction: 0.09}
  - {interval: 63, at: 500ms, for: 15s, action: kill, fog: [0]}
SCENARIO
go run ./cmd/fogsum sim run "$directory/scenario.yaml" --output "$directory/run" "$@"

awk -F, '
  function extract(pattern, prefix_length) {
    return match($0, pattern) ? substr($0, RSTART + prefix_length, RLENGTH - prefix_length) : ""
  }
  NR == FNR {
    if (FNR > 1) phase[$1] = substr("ABC", (FNR - 2) % 3 + 1, 1)
    for (i = 0; FNR > 1 && i < 96; i++) wh[$1, i] = sprintf("%.0f", 1000 * $(2 + i))
    next
  }
  /"status":"published"/ && !seen[interval = extract("\"interval\":[0-9]+", 11)]++ {
    if (!/"subtotal_wh"/) { total_only_count++; next }
    included = extract("\"included\":\\[[^]]*", 12)
    gsub(/"/, "", included)
    split("", sums)
    for (n = split(included, homes); n > 0; n--) sums[phase[homes[n]]] += wh[homes[n], interval]
    expected = sprintf("\"subtotal_wh\":{\"A\":%d,\"B\":%d,\"C\":%d}", sums["A"], sums["B"], sums["C"])
    if (index($0, expected)) equal_count++
    else { print "interval " interval ": expected " expected; wrong_count++ }
  }
  END {
    printf "%d totals have the subtotals of the source file; %d have the total alone\n", equal_count, total_only_count
    exit wrong_count > 0 || equal_count + total_only_count != 96
  }
' "$source_file" "$directory/run/totals.jsonl"
