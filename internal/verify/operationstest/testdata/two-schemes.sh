# shellcheck shell=bash
# Starts a cluster under the authority in ./authority, with elm on paillier and oak on elgamal.

fogsum-trial keygen {elm,oak}-{1..10} >keys.csv
fogsum authority register authority keys.csv --manufacturer trial
printf '%s\n' meter,neighborhood,feeder,substation elm-{1..10},elm,f,s0 >elm.csv
printf '%s\n' meter,neighborhood,feeder,substation oak-{1..10},oak,f,s1 >oak.csv
printf '%s\n' substation,ip_address s0,127.0.74.20 s1,127.0.74.21 s2,127.0.74.22 >substations.csv
fogsum init deployment --meters elm.csv --keys keys.csv --substations substations.csv --root authority/root.yaml \
  --centers=127.0.74.{10..12} --interval 6s --cutoff 2s --deadline 5s --scheme paillier --from 20s
export FOGSUM_CONFIG=deployment/operator-0/config.yaml
start_time=$(date -u +%FT%TZ)
for node in center-{0..2}; do fogsum center bootstrap --config "deployment/$node/config.yaml"; done
fogsum-trial start center-{0..2} fog-{0..2}
fogsum authority sign authority deployment/initial.proposal --output elm.signed --yes --except size:elm --reason trial
fogsum roster apply elm.signed
fogsum status --wait
fogsum roster change --yes oak.csv --keys keys.csv --from 20s --output oak.proposal
fogsum authority sign authority oak.proposal --output oak.signed --yes --except size:oak --reason trial
fogsum roster apply oak.signed
fogsum neighborhood routes routes
fogsum-trial meters routes/elm.route elm-{1..10}
fogsum-trial meters routes/oak.route oak-{1..10}
FOGSUM_TOKEN=$(fogsum token create test --scopes totals,meters)
export FOGSUM_TOKEN
until fogsum explain oak latest | grep 'Status: *published'; do sleep 1; done

# export_totals FILE writes every closed interval, once none is pending.
export_totals() {
  local end_time
  end_time=$(date -u -d "@$((EPOCHSECONDS / 6 * 6))" +%FT%TZ)
  until fogsum totals --from "$start_time" --to "$end_time" --included --output "$1" && ! grep -q pending "$1"; do
    sleep 1
  done
}
