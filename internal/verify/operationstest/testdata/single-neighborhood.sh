# shellcheck shell=bash
# start_single_neighborhood INIT_FLAG... starts a cluster whose neighborhood elm has the meters of keys.csv.
start_single_neighborhood() {
  fogsum authority register authority keys.csv --manufacturer trial
  sed '1s/.*/meter,neighborhood,feeder,substation/; 2,$s/,.*/,elm,feeder-1,north/' keys.csv >meters.csv
  printf '%s\n' substation,ip_address north,127.0.74.20 south,127.0.74.21 east,127.0.74.22 >substations.csv
  fogsum init deployment --meters meters.csv --keys keys.csv --substations substations.csv \
    --root authority/root.yaml --centers=127.0.74.{10..12} "$@"
  for node in center-{0..2}; do fogsum center bootstrap --config "deployment/$node/config.yaml"; done
  fogsum-trial start center-{0..2} fog-{0..2}
  export FOGSUM_CONFIG=deployment/operator-0/config.yaml
  fogsum authority sign authority deployment/initial.proposal --output initial.signed --yes --except size:elm --reason trial
  fogsum roster apply initial.signed
  fogsum neighborhood routes routes
}
