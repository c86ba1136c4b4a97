# shellcheck shell=bash

# wait_until repeats its arguments, a command, until that succeeds.
wait_until() {
  for _ in {1..240}; do
    if "$@"; then return; fi
    sleep 0.5
  done
  fogsum status
  fogsum mesh list
  FOGSUM_TOKEN=$(fogsum token create failure --scopes totals) fogsum totals --from "$(date -u -d '-1 hour' +%FT%TZ)" |
    awk 'NR > 1 && $4 != "published" { print $3 }' | head -n 3 | xargs -n 1 fogsum explain elm
  grep -vh '"acked"' run/m-*.log | tail -n 60
  exit 1
}
has_status() { fogsum status | grep -q "$1"; }
has_replicas() { fogsum mesh list | grep -Eq "^s0 .* $1 +3 "; }
is_complete() { has_status ' 0 overdue, 0 withheld provisionally' && fogsum explain elm latest | grep -q 'published'; }

fogsum authority init authority --trial
fogsum-trial keygen m-{1..6} >keys.csv
fogsum authority register authority keys.csv --manufacturer trial
printf '%s\n' meter,neighborhood,feeder,substation m-{1..6},elm,f,s0 >meters.csv
{
  echo substation,ip_address,nat
  for number in {0..5}; do echo "s$number,127.0.74.2$number,true"; done
} >substations.csv
fogsum init deployment --meters meters.csv --keys keys.csv --substations substations.csv --root authority/root.yaml \
  --centers=127.0.74.{10..12} --interval 4s --cutoff 1500ms --deadline 3500ms --from 20s
export FOGSUM_CONFIG=deployment/operator-0/config.yaml
for node in center-{0..2}; do fogsum center bootstrap --config "deployment/$node/config.yaml"; done
fogsum-trial start center-{0..2} fog-{0..5}
fogsum authority sign authority deployment/initial.proposal --output first.signed --yes --except size:elm --reason trial
fogsum roster apply first.signed
fogsum neighborhood routes routes
fogsum-trial meters routes/elm.route m-{1..6}
wait_until has_replicas 'fog-0 fog-1 fog-2'
wait_until has_status 'Totals: *[3-9] published'

echo '# Behind a NAT, the mesh loses every replica. The suspension of fog-2 keeps that one in it.'
if fogsum repair suspend fog-9 || fogsum repair suspend center-0 || fogsum repair suspend --for 0; then exit 1; fi
fogsum repair suspend fog-2 --for 1h
has_status 'fog-2: An operator has suspended the moves until'
fogsum-trial stop fog-{0..2}
# The center replaces both in one move only if their last requests were at about the same time.
wait_until has_status 'mesh s0: At .*fog-[3-5] replaced the failed.* fog-0'
wait_until has_status 'mesh s0: At .*fog-[3-5] replaced the failed.* fog-1'
has_status 'replaced the failed.* fog-2' && exit 1
move_count=$(($(fogsum status | grep -c 'replaced the failed') + 1))
fogsum repair resume
wait_until has_replicas 'fog-[3-5] fog-[3-5] fog-[3-5]'
wait_until is_complete
fogsum status
python3 -c 'import urllib.request as r; print(r.urlopen("http://127.0.74.10:7411/metrics").read().decode())' |
  grep -x "fogsum_center_findings{kind=\"replica_moved\"} $move_count"

echo '# fog-0 is repaired, fog-1 gets a successor, and fog-2 none.'
fogsum node replace fog-1 127.0.74.26
fogsum-trial start fog-0 fog-6
fogsum node drain fog-1
fogsum node drain fog-2
wait_until has_replicas 'fog-0 fog-6 fog-[3-5]'
fogsum audit --actor center | grep move_replicas
has_status 'fog-6 returned and replaced fog-[3-5]'
fogsum mesh list --json | grep -Eq '"home_replicas": +\[\]'
wait_until is_complete
fogsum-trial stop
