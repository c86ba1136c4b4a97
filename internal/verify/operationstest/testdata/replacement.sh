# shellcheck shell=bash

count_published() { grep -rsh '"published"' outcomes | grep -c '' || true; }

# wait_for_new_totals returns once the export has two more published totals.
wait_for_new_totals() {
  local count
  count=$(count_published)
  for _ in {1..600}; do
    if (($(count_published) > count + 1)); then return; fi
    sleep 0.1
  done
  fogsum node list
  exit 1
}

fogsum authority init authority --trial
fogsum-trial keygen m-{1..6} >keys.csv
fogsum authority register authority keys.csv --manufacturer trial
printf '%s\n' meter,neighborhood,feeder,substation m-{1..6},elm,f,s0 >meters.csv
printf '%s\n' substation,ip_address s0,127.0.74.20 s1,127.0.74.21 s2,127.0.74.22 >substations.csv
fogsum init deployment --meters meters.csv --keys keys.csv --substations substations.csv --root authority/root.yaml \
  --centers=127.0.74.{10..12} --interval 4s --cutoff 1500ms --deadline 3500ms --from 20s
export FOGSUM_CONFIG=deployment/operator-0/config.yaml FOGSUM_TOKEN
for node in center-{0..2}; do fogsum center bootstrap --config "deployment/$node/config.yaml"; done
fogsum-trial start center-{0..2} fog-{0..2}
fogsum authority sign authority deployment/initial.proposal --output first.signed --yes --except size:elm --reason trial
fogsum roster apply first.signed
fogsum neighborhood routes routes
fogsum-trial meters routes/elm.route m-{1..6}
FOGSUM_TOKEN=$(fogsum token create export --scopes totals,meters)
fogsum export outcomes >>run/export.log 2>&1 &
wait_for_new_totals

for node in fog-{0..2}; do cp "deployment/$node/config.yaml" "$node.yaml"; done
for number in 0 1 2; do
  fogsum node replace "center-$number" "127.0.74.1$((number + 3))"
  fogsum-trial start "center-$((number + 3))"
  fogsum node drain "center-$number"
  fogsum-trial stop "center-$number"
done
wait_for_new_totals

echo '# Nobody has copied the new configuration to the fog nodes.'
for node in fog-{0..2}; do mv "$node.yaml" "deployment/$node/config.yaml"; done
fogsum-trial restart fog-{0..2}
wait_for_new_totals

echo '# A fog node that has missed every replacement finds the center through its peers, and then serves alone.'
fogsum-trial stop fog-2
rm deployment/fog-2/data/centers.yaml
fogsum-trial start fog-2
wait_for_new_totals
fogsum-trial stop fog-{0,1}
wait_for_new_totals
fogsum-trial stop
