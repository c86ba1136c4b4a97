# shellcheck shell=bash
# shellcheck disable=SC2218 # Each of the two parts wraps fogsum for the commands of the page.
# Each "manual:" line stands for the block of docs/restore.md that starts with its text.

fogsum authority init authority --trial
fogsum-trial keygen elm-{1..20} oak-{1..20} ash-{1..20} >keys.csv
fogsum authority register authority keys.csv --manufacturer trial
printf '%s\n' meter,neighborhood,feeder,substation elm-{1..20},elm,f0,s0 oak-{1..20},oak,f1,s1 ash-{1..20},ash,f2,s2 >meters.csv
printf '%s\n' substation,ip_address s0,127.0.74.20 s1,127.0.74.21 s2,127.0.74.22 >substations.csv
date -u +%FT%TZ >start-time
fogsum init deployment --meters meters.csv --keys keys.csv --substations substations.csv --root authority/root.yaml \
  --centers=127.0.74.{10..12} --interval 6s --cutoff 2s --deadline 5s --from 20s
export FOGSUM_CONFIG=deployment/operator-0/config.yaml
for node in center-{0..2}; do fogsum center bootstrap --config "deployment/$node/config.yaml"; done
fogsum-trial start center-{0..2} fog-{0..2}

# The fog machines keep their own files, which no later command edits.
mkdir fog-machines
cp -r deployment/fog-* fog-machines/
fogsum() {
  case "$1 ${2:-}" in
  'center archive') command fogsum center archive archive </dev/null >>run/archive.log 2>&1 & ;;
  *) command fogsum "$@" ;;
  esac
}
# manual: fogsum center archive
# manual: fogsum center standby
until fogsum status | grep 'Archive: *current'; do sleep 0.2; done

fogsum authority sign authority deployment/initial.proposal --output initial.signed --yes \
  --except size:elm --except size:oak --except size:ash --reason trial
fogsum roster apply initial.signed
fogsum neighborhood routes routes
for name in elm oak ash; do fogsum-trial meters "routes/$name.route" "$name"-{1..20}; done
fogsum token create billing --scopes totals,meters >token.txt

# The drill of docs/restore.md. The test has put elm-3 in quarantine.

export FOGSUM_CONFIG=deployment/operator-0/config.yaml FOGSUM_TOKEN
FOGSUM_TOKEN=$(<token.txt)
fogsum() { command fogsum "${@//\/var\/lib\/fogsum\//}"; }
list_totals() { fogsum totals --from "$(<start-time)" --included --format jsonl "$@"; }

echo '# A roster, a feeder and a mesh change after the only snapshot.'
printf '%s\n' action,meter retire,oak-20 >changes.csv
fogsum roster change changes.csv --from 24s --output changes.proposal
fogsum authority sign authority changes.proposal --output changes.signed --yes --except size:oak --reason trial
fogsum roster apply changes.signed
fogsum neighborhood update ash --feeder after-snapshot --yes
fogsum mesh set s2 --deadline 5500ms

echo '# Clients record each confirmed change, and each answer, until the center is gone.'
for writer in a b; do
  (for ((count = 0; count < 400; count++)); do
    fogsum token create "$writer$count" --timeout 2s >/dev/null 2>&1 && echo "$writer$count" >>confirmed.txt
    [[ ! -e destroyed ]] || break
  done) &
done
(until [[ -e destroyed ]]; do list_totals >>answers.jsonl 2>/dev/null || true; done) &
until grep -qs '"after-snapshot".*"published"' answers.jsonl && [[ -s confirmed.txt ]]; do sleep 0.1; done

echo '# Every center disk is destroyed just after a close, and the fog nodes lose their memory.'
sleep "$((6 - EPOCHSECONDS % 6))"
for node in center-{0..2} fog-{0..2}; do kill -KILL "$(<"run/$node.pid")"; done
touch destroyed
for node in center-{0..2} fog-{0..2}; do flock "run/$node.pid" true; done
rm -r deployment/center-*/data
wait
for node in fog-{0..2}; do cp "fog-machines/$node/config.yaml" "deployment/$node/"; done
fogsum-trial start fog-{0..2}
sleep 12

# manual: fogsum backup list
exec 3>&1 >restore.txt
# manual: fogsum center restore
exec >&3
cat restore.txt
fogsum-trial start center-{3..8}
# manual: fogsum status --wait
echo "$EPOCHSECONDS" >restored-at
echo "$FOGSUM_TOKEN" >token.txt
fogsum explain elm latest >explain-after.txt

until list_totals >after.jsonl && grep -c "\"interval\":$(($(<restored-at) / 6)),.*\"published\"" after.jsonl | grep -x 3; do
  sleep 0.2
done
echo "$EPOCHSECONDS" >resumed-at
end_time=$(date -u -d "@$((EPOCHSECONDS / 6 * 6))" +%FT%TZ)
until list_totals --to "$end_time" >after.jsonl && ! grep -q '"pending"' after.jsonl; do sleep 0.5; done
fogsum verify --deployment deployment/deployment.yaml after.jsonl
fogsum roster show oak | grep 'Version: *2'
fogsum mesh list | grep 's2 .*5.5s'
fogsum status | tee status.txt

echo '# Nodes are replaced at the new site, and the old addresses do not return.'
fogsum node replace center-3 127.0.74.56
if grep -r '127.0.74.1[0-2]:' deployment/{centers.yaml,*/config.yaml}; then exit 1; fi

echo '# status names a certificate that does not match its API address, and a rotation repairs it.'
sed -i 's/127.0.74.55:7412/127.0.74.57:7412/' deployment/{centers.yaml,center-8/config.yaml,operator-0/config.yaml}
fogsum-trial restart center-8
until fogsum status | grep -A3 api_certificate_mismatch | grep 'not 127.0.74.57'; do sleep 0.2; done
fogsum certificate rotate
while fogsum status | grep api_certificate_mismatch; do sleep 0.2; done
until list_totals --url https://127.0.74.57:7412 --ca deployment/ca.pem >/dev/null; do sleep 0.2; done
fogsum-trial stop
