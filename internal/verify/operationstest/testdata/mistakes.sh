# shellcheck shell=bash
# shellcheck disable=SC2016 # The restart commands expand their own variables.

# expect_result STATUS PATTERN ARGUMENT... runs fogsum, and checks its exit status and output.
expect_result() {
  local status=0 output
  output=$(fogsum "${@:3}" 2>&1 </dev/null) || status=$?
  printf '$ fogsum %s\n%s\n' "${*:3}" "$output"
  if ((status != $1)) || ! grep -q -- "$2" <<<"$output"; then
    echo "exit status is $status, expected $1 and output that matches '$2'"
    exit 1
  fi
}

# wait_until_output PATTERN ARGUMENT...
wait_until_output() {
  for _ in {1..300}; do
    if fogsum "${@:2}" 2>&1 | grep -- "$1"; then return; fi
    sleep 0.2
  done
  expect_result 0 "$@"
}

sign_proposal() { fogsum authority sign authority "$1" --output "$2" --yes --except 'size:../a b' --reason trial "${@:3}"; }

echo '# A mistyped command fails.'
expect_result 1 'unknown command "keygn"' meter keygn
expect_result 1 'unknown command "rn"' sim rn

echo '# A bad row leaves nothing behind.'
fogsum authority init authority --trial
fogsum-trial keygen m-{1..11} >keys.csv
fogsum authority register authority keys.csv --manufacturer trial
printf '%s\n' meter,neighborhood,feeder,substation m-{1..11}',../a b,f,s0' >meters.csv
printf '%s\n' substation,ip_address s0,127.0.74.20 s1,127.0.74.21 s2,127.0.74.22 >substations.csv
cat meters.csv - >bad.csv <<<m-3,other,f,s1
init=(init deployment --keys keys.csv --substations substations.csv --root authority/root.yaml
  --center-count 3 --centers=127.0.74.{10..12} --interval 4s --cutoff 1500ms --deadline 3500ms --from 0s)
expect_result 1 'bad.csv row 13: meter "m-3" is also in row 4' "${init[@]}" --meters bad.csv
[[ -z $(find . -name '*deployment*') ]]
expect_result 0 Created "${init[@]}" --meters meters.csv
export FOGSUM_CONFIG=deployment/operator-0/config.yaml
expect_result 1 'no center node answers' status
for node in center-{0..2}; do fogsum center bootstrap --config "deployment/$node/config.yaml"; done
fogsum-trial start center-0
wait_until_output 'NO QUORUM' status
fogsum-trial start center-{1,2} fog-{0..2}

echo '# The first rosters are applied too late.'
sign=(authority sign authority deployment/initial.proposal --output late.signed)
expect_result 1 'size:../a b (11 meters, expected at least 50)' "${sign[@]}" --yes
expect_result 1 'needs a reason' "${sign[@]}" --yes --except 'size:../a b'
expect_result 1 'not confirmed' "${sign[@]}" --except 'size:../a b' --reason trial
sign_proposal deployment/initial.proposal late.signed
sleep 9
expect_result 1 'run fogsum roster supersede' roster apply late.signed
fogsum node add substations.csv
wait_until_output 'fog-0 *up' node list
wait_until_output 'fog-1 *up' node list
wait_until_output 'fog-2 *up' node list
expect_result 1 'earliest possible time' roster change meters.csv --keys keys.csv --from 1s --output first.proposal
fogsum roster change meters.csv --keys keys.csv --from 20s --output first.proposal
expect_result 1 'run fogsum roster supersede' authority sign authority first.proposal --output first.signed --yes
fogsum roster supersede --from 20s --output first.proposal
expect_result 1 'expected "fogsum signed rosters' roster apply first.proposal
sign_proposal first.proposal first.signed
fogsum roster apply first.signed
fogsum neighborhood routes routes
fogsum-trial meters routes/..%2Fa%20b.route m-{1..11}
fogsum status --wait

echo "# No private key of the authority reaches the operator's files."
if grep -rqF "$(sed -sn 2p authority/*.pem authority/root-*/*.pem)" deployment ./*.signed ./*.proposal; then exit 1; fi

echo '# A rolling restart stops at a node that fails, and spares a degraded group.'
expect_result 1 'restart command for fog-0' node restart fog-0 fog-1 --command false
expect_result 1 'fog-0 has not restarted' node restart fog-0 fog-1 --timeout 4s --command 'fogsum-trial stop $FOGSUM_NODE'
wait_until_output degraded_group status
expect_result 1 'replica that does not serve' node restart fog-1 --timeout 4s --command 'touch restarted'
[[ ! -e restarted ]]

echo '# A dead node is replaced at its own address.'
expect_result 1 'needs 3 replicas' node drain fog-0
expect_result 0 'Registered fog-3' node replace fog-0 127.0.74.20
expect_result 0 'Registered fog-3' node replace fog-0 127.0.74.20
echo '# Each attempt of a drain waits for a replacement that its peers cannot reach.'
sed -i.original 's/^rpc_listen:.*/rpc_listen: 127.0.74.20:7499/' deployment/fog-3/config.yaml
fogsum-trial start fog-3
wait_until_output 'fog-3 *up' node list
for _ in 1 2; do expect_result 1 'fog-3 does not serve' node drain fog-0 --timeout 4s; done
mv deployment/fog-3/config.yaml{.original,}
fogsum-trial restart fog-3
expect_result 0 'Removed fog-0' node drain fog-0
expect_result 0 'fog-3 fog-1 fog-2  ' neighborhood list
# fog-3 takes over once it has caught up, and a new leader starts without followers.
wait_until_output 'fog-3 fog-1 fog-2  3' neighborhood list
expect_result 0 'Removed fog-0' node drain fog-0
expect_result 1 'no node fog-9' node drain fog-9
wait_until_output 'Status: *published' explain '../a b' latest
expect_result 0 'first interval starts at' explain '../a b' 2020-01-01

echo '# After a power cut that one replica does not survive, totals are published without an operator.'
cut_time=$(date -u +%FT%TZ)
kill -KILL "$(<run/fog-1.pid)" "$(<run/fog-2.pid)" "$(<run/fog-3.pid)"
fogsum-trial restart fog-1 fog-3
FOGSUM_TOKEN=$(fogsum token create test)
export FOGSUM_TOKEN
wait_until_output 'Status: *published' explain '../a b' "$cut_time"
wait_until_output 'Status: *published' explain '../a b' "$(date -u -d '4 seconds' +%FT%TZ)"
if fogsum totals --from "$cut_time" | grep withheld; then exit 1; fi
fogsum-trial start fog-2
fogsum status --wait

echo "# A rotation that stopped between the operator's key and certificate can be repeated."
cp deployment/{fog-1,operator-0}/key.pem
expect_result 1 'does not match' status
expect_result 0 'No restart is needed' certificate rotate

echo '# A restore repeats the rosters that were applied after its backup.'
fogsum backup create center.backup
printf '%s\n' action,meter retire,m-11 >retire.csv
fogsum roster change retire.csv --from 1h --output retire.proposal
sign_proposal retire.proposal unapplied.signed
fogsum roster supersede --from 30m --output retire.proposal
sign_proposal retire.proposal retire.signed
fogsum roster apply retire.signed
expect_result 0 'applied: 0, already present: 1' roster apply unapplied.signed
fogsum-trial stop center-{0..2}
rm -r deployment/center-*/data
expect_result 1 'stopped-at' center restore center.backup --config deployment/center-1/config.yaml
fogsum center restore center.backup --config deployment/center-1/config.yaml --rosters first.signed --rosters retire.signed \
  --stopped-at "$(date -u +%FT%T.%NZ)"
fogsum-trial start center-{0..2}
fogsum status --wait
expect_result 0 'Version: *4' roster show '../a b'
expect_result 0 'fog-3 fog-1 fog-2  3' neighborhood list
wait_until_output 'Status: *published' explain '../a b' "$(date -u -d '8 seconds' +%FT%TZ)"
fogsum-trial stop
