# shellcheck shell=bash

fogsum authority init authority --trial
fogsum-trial keygen m-{1..10} >keys.csv
fogsum authority register authority keys.csv --manufacturer trial
printf '%s\n' meter,neighborhood,feeder,substation m-{1..10},elm,f,s0 >meters.csv
printf '%s\n' substation,ip_address s0,127.0.74.20 s1,127.0.74.21 s2,127.0.74.22 >substations.csv
fogsum init deployment --meters meters.csv --keys keys.csv --substations substations.csv --root authority/root.yaml \
  --center-count 1 --centers=127.0.74.10 --interval 4s --cutoff 1500ms --deadline 3500ms --from 20s
export FOGSUM_CONFIG=deployment/operator-0/config.yaml
center_config=deployment/center-0/config.yaml
start_time=$(date -u +%FT%TZ)
fogsum center bootstrap --config $center_config
fogsum-trial start center-0 fog-{0..2}
fogsum authority sign authority deployment/initial.proposal --output initial.signed --yes --except size:elm --reason trial
fogsum roster apply initial.signed
fogsum neighborhood routes routes
fogsum-trial meters routes/elm.route m-{1..10}
FOGSUM_TOKEN=$(fogsum token create test --scopes totals,meters)
export FOGSUM_TOKEN

# export_published FILE waits for a published total, and writes all of them to FILE.
export_published() {
  for _ in {1..120}; do
    if fogsum totals --from "$start_time" --included --format jsonl | grep '"published"' >"$1"; then return; fi
    sleep 0.5
  done
  echo 'no total is published after 60 s'
  exit 1
}

# compare_rows requires that after.jsonl has each row of before.jsonl once, unchanged and in order.
# A late total may have been published between two of them since, so the intervals must only be strictly ascending.
compare_rows() {
  grep -Fxf before.jsonl after.jsonl | diff - before.jsonl &&
    grep -o '"interval":[0-9]*' after.jsonl | cut -d: -f2 | sort --check --numeric-sort --unique
}

export_published before.jsonl

echo '# The disk of a running node is refused, and no file is left.'
if fogsum center backup-offline center.backup --config $center_config; then exit 1; fi
[[ ! -e center.backup ]]

echo '# The restored center refuses the tokens of its backup, and serves the same signed totals.'
fogsum-trial stop
fogsum center backup-offline center.backup --config $center_config
[[ $(stat -c %a center.backup) == 600 ]]
rm -r deployment/center-0/data

echo '# An empty data directory does not replace the backup.'
mkdir deployment/center-0/data
if fogsum center backup-offline center.backup --config $center_config; then exit 1; fi

fogsum center restore center.backup --config $center_config --stopped-at "$(date -u +%FT%T.%NZ)" |
  grep -F 'Revoked token "test" (scopes totals,meters)'
fogsum-trial start center-0
new_token=$(fogsum token create test --scopes totals,meters)
fogsum totals 2>&1 | grep unauthenticated
FOGSUM_TOKEN=$new_token
export_published after.jsonl
compare_rows

echo '# The fog nodes return the totals since the backup, which nobody has exported.'
fogsum-trial start fog-{0..2}
fogsum-trial meters routes/elm.route m-{1..10}
fogsum neighborhood update elm --feeder after-backup --yes
until export_published before.jsonl && grep -q '"after-backup"' before.jsonl; do sleep 0.2; done
kill -KILL "$(<run/center-0.pid)"
flock run/center-0.pid true
rm -r deployment/center-0/data
fogsum-trial stop fog-{0..2}
fogsum center restore center.backup --config $center_config --stopped-at "$(date -u +%FT%T.%NZ)"
fogsum-trial start center-0 fog-{0..2}
FOGSUM_TOKEN=$(fogsum token create test --scopes totals,meters)
for _ in {1..40}; do
  export_published after.jsonl
  if compare_rows >/dev/null; then break; fi
  sleep 0.5
done
compare_rows
fogsum-trial stop
