# shellcheck shell=bash
# shellcheck disable=SC2154 # The manual sets during.

# manual: during=

# check_outage requires the same advice from explain, status and the API.
check_outage() {
  fogsum explain elm "$during" >explain.txt
  grep -F 'state a loss of supply, and have no reading: 3. They alone' explain.txt
  grep -E '^Remedy: +Waiting will not help' explain.txt
  if grep -F 'can be published' explain.txt; then exit 1; fi
  fogsum status >status.txt || true
  grep -F 'elm: Totals that a loss of supply keeps below the floor' status.txt
  fogsum totals --from "$during" --format jsonl >rows.jsonl
  head -n 1 rows.jsonl | grep -F '"final":false' | grep -F '"no_supply_count":3,"supply_outage":true'
}
check_outage

echo '# Exports with such rows verify, and a client that expects final rows gets no advice.'
for format in csv jsonl parquet; do
  fogsum totals --from "$during" --output "outage.$format"
  fogsum verify "outage.$format" --deployment deployment/deployment.yaml
done
grep -m 1 ',3,true' outage.csv
fogsum totals --from "$during" --provisional=false --format jsonl >pending.jsonl
if grep -E '"(no_supply_count|supply_outage)":[^n]' pending.jsonl; then exit 1; fi
fogsum audit --action explain | grep -F neighborhood_id=elm

echo '# The advice survives the loss of every fog disk, and a restart of the center.'
fogsum-trial restart center-{0..2}
fogsum-trial stop fog-{0..2}
rm -r deployment/fog-{0..2}/data
fogsum-trial start fog-{0..2}
sleep 6
until fogsum explain elm latest | grep 'Status: *published'; do sleep 1; done
check_outage
fogsum-trial stop
