#!/usr/bin/env bash
# Usage: radio-figures.sh [PATTERN]
#
# Prints the radio tables of docs/performance.md, or the rows whose "TABLE CASE FLAGS" matches the regular expression.
# FIRST_SEED selects other seeds, MAX_SEED_COUNT limits them, and SIMTEST names the test binary of another commit.
set -euo pipefail
export LC_ALL=C
cd "$(dirname "$0")"

# Each row is TABLE|SEED COUNT|CASE FLAGS|DESCRIPTION.
rows='relays|200|relays-150|The storm
relays|200|relays-calm|No fault
relays|200|relays-waves|The storm spreads over the first 40 s.
relays|200|relays-area|It darkens one area.
relays|200|relays-first-1000|It falls into the first interval of the link.
relays|100|relays-dark-after-report|Its meters go dark once they have reported.
relays|50|relays-150 -meters 2000|2,000 meters
relays|50|relays-150 -meters 3000|3,000 meters
relays|30|relays-150 -meters 4000|4,000 meters
relays|20|relays-300|2,000 meters on 300 kbit/s
relays|100|relays-50 -meters 100|100 meters on 50 kbit/s, with readings within 2 s
relays|100|relays-50 -meters 400|400 such meters
relays|100|relays-50|500 such meters
relays|100|relays-mixed-1000|A fifth of the meters cannot relay.
relays|50|relays-mixed-waves|The same with a storm that spreads over the first 40 s
relays|20|relays-150 -neighbors none -cutoff 70s|Relays know only their parents.
relays|16|relays-150 -neighbors none -cutoff 70s -meters 2000|The same with 2,000 meters
relays|100|relays-reboot|No storm. Every meter restarts near the close, half at new ports. Cutoff 70 s.
relays|50|activation-relays|Every meter restarts in the burst, and the leader fails. Cutoff 70 s.
multihop|100|multihop-50 -meters 125|125 meters on 50 kbit/s
multihop|200|multihop-150|400 meters on 150 kbit/s
multihop|100|multihop-150 -meters 500|500 meters on 150 kbit/s
multihop|50|multihop-300 -meters 1000|1,000 meters on 300 kbit/s
multihop|200|multihop-waves|400 meters, and the storm spreads over the first 40 s.
multihop|100|multihop-dark-after-report|400 meters, which go dark once they have reported
multihop|100|multihop-dark-after-report -intervals 3|The same after two calm intervals, of which the second counts
multihop|100|multihop-reboot|400 meters and no storm. Every meter restarts near the close, half at new ports.
other|50|channel|2,000 meters on one channel of 100 kbit/s with 5% loss, and readings within 2 s
other|20|lossy|2,000 meters with 12% loss and a round trip of 1 to 3 s
other|20|cellular|2,000 meters behind a NAT, with a backhaul of 1.2 s
other|30|nat-mesh|1,500 meters on five border routers behind one NAT; 5% go dark
other|10|congested-cell-first|6,000 meters behind a NAT on 250 kbit/s, congested in the first interval; no storm
other|8|nat-cell-backlog|1,500 meters behind a NAT on 125 kbit/s, after half an hour without the center; no storm
other|8|nat-cell-backlog -kbps 63|The same on 63 kbit/s
content|50|relays-150 -subtotals|Three phases
content|50|relays-150 -reactive|Reactive energy
content|15|relays-150 -reactive -meters 3000|The same with 3,000 meters
content|50|multihop-150 -subtotals|Three phases without relays
content|50|multihop-150 -reactive|Reactive energy without relays'

if [ -z "${SIMTEST:-}" ]; then
  SIMTEST=$(mktemp)
  trap 'rm -f "$SIMTEST"' EXIT
  go test -c -o "$SIMTEST" .
fi

# Prints the cells of the RESULT line in $1. If a total is unpublished, the slowest time is the end of its run.
format_result() {
  local times='median ([0-9.]+) s, p95 ([0-9.]+) s, worst ([0-9.]+) s' suffix=''
  local totals="\\| totals ([0-9.]+%) [^)]*unpublished ([0-9]+)\\), ${times}[^|]*omitted ([0-9]+)"
  [[ $1 =~ $totals ]] || return
  [ "${BASH_REMATCH[2]}" -eq 0 ] || suffix=" (${BASH_REMATCH[2]} unpublished)"
  printf '%s | %.0f / %.0f / %.0f' "${BASH_REMATCH[1]}" "${BASH_REMATCH[@]:3:3}"
  printf '%s | %s | ' "$suffix" "${BASH_REMATCH[6]}"
  if [[ $1 =~ acks\ after[^|]*p99\ ([0-9]+) ]]; then printf %s "${BASH_REMATCH[1]}"; fi
}

previous_table=
while IFS='|' read -r table seed_count flags description; do
  [[ "$table $flags" =~ ${1:-.} ]] || continue
  if [ "$table" != "$previous_table" ]; then
    printf '\n| Case | Description | Seeds | Passing | p50 / p95 / slowest (s) | Live meters omitted | Acks p99 (s) |'
    printf '\n| --- | --- | --- | --- | --- | --- | --- |\n'
    previous_table=$table
  fi
  seed_count=$((seed_count < ${MAX_SEED_COUNT:-seed_count} ? seed_count : ${MAX_SEED_COUNT:-seed_count}))
  read -ra arguments <<<"$flags"
  # A case that misses its target fails the test, and still has a result.
  output=$("$SIMTEST" -test.run 'TestRadio$' -seed "${FIRST_SEED:-31000000}" -radio-seeds "$seed_count" \
    -case "${arguments[@]}" 2>&1) || true
  # These lines name each seed with a violated property, or with a total that takes over 180 s.
  grep ' failures: ' <<<"$output" >&2 || true
  cells=$(format_result "$output") || { echo "-case $flags has no result: $output" >&2; exit 1; }
  echo "| \`$flags\` | $description | $seed_count | $cells |"
done <<<"$rows"
