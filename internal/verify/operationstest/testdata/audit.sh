# shellcheck shell=bash

# expect_lines COUNT PATTERN requires that so many lines of audit.txt match.
expect_lines() {
  if [[ $(grep -cE "$2" audit.txt) != "$1" ]]; then
    echo "expected $1 lines with $2 in:" && cat audit.txt && exit 1
  fi
}

# expect_failure TEXT ARGUMENT... requires that fogsum fails with TEXT.
expect_failure() {
  if fogsum "${@:2}" >failure.txt 2>&1; then exit 1; fi
  grep -F -- "$1" failure.txt
}

fogsum center archive archive >run/archive.log 2>&1 &
archive_pid=$!
until grep -q 'stored a snapshot' run/archive.log; do sleep 0.2; done

# manual: fogsum operator add
expect_failure 'already has the name' operator add Alice
expect_failure 'expected a letter or digit' operator add 'a b'
expect_failure 'not the identity' operator add operator-0
expect_failure 'no operator has the name' operator remove carol
expect_failure 'expected a time after --from' audit --from 2027-01-02 --to 2027-01-01

# manual: fogsum neighborhood update
fogsum audit >audit.txt
expect_lines 1 'operator-0 +change +rosters=\{neighborhood=elm epoch=1 version=1 .* member_count=12\}'
expect_lines 1 'operator-1:alice +change +site_changes=\{neighborhood=elm .*feeder=feeder-2'
expect_lines 1 'operator-1:alice +change +tokens=\{name=bob scopes=\[totals meters\] expiry'
expect_lines 1 'operator-1:alice +show_meter +meter_id=elm-3$'
expect_lines 1 'operator-1:alice +backup '
expect_lines 1 'token:bob +/v1/totals .*included=true'
expect_lines 0 "token:trial|$FOGSUM_TOKEN|hash"
fingerprint=$(fogsum operator list | awk '$2 == "alice" { print $3 }')
fogsum audit --actor alice --action backup --json | grep -F "\"certificate\":\"$fingerprint\""
[[ -z $(fogsum audit --to 2020-01-01 --json) ]]

echo '# A new certificate keeps its name.'
fogsum certificate rotate
fogsum token revoke bob
fogsum audit --json >before.jsonl
grep -F revoked_token_names=bob before.jsonl | grep -F operator-1:alice | grep -vF "$fingerprint"

echo '# The log survives the loss of every center disk.'
fogsum token revoke trial
kill "$archive_pid"
wait "$archive_pid"
fogsum-trial stop center-{0..2}
rm -r deployment/center-{0..2}/data
fogsum center restore archive --config deployment/center-0/config.yaml
fogsum-trial start center-{0..2}
fogsum audit --json | head -n "$(wc -l <before.jsonl)" | diff - before.jsonl
fogsum audit >audit.txt
expect_lines 1 'operator-1:alice +change +revoked_token_names=trial$'
expect_lines 1 'local:.* +restore .*source=archive'

fogsum backup forget-archive
cp -r deployment/operator-1 alice
fogsum token create by-alice --config alice/config.yaml
fogsum token create by-first --config deployment/operator-0/config.yaml
# manual: export FOGSUM_CONFIG
[[ $(fogsum operator list) != *alice* ]]
expect_failure 'operator-1 has been removed' token list --config alice/config.yaml
expect_failure 'operator-1 has been removed' status --config alice/config.yaml
[[ $(fogsum token list) != *by-alice* && $(fogsum token list) == *by-first* ]]
fogsum operator remove alice
expect_failure 'cannot remove itself' operator remove operator-0

echo '# A restore from an earlier backup keeps the removal.'
fogsum-trial stop center-{0..2}
rm -r deployment/center-{0..2}/data
fogsum center restore center.backup --config deployment/center-0/config.yaml --stopped-at "$(date -u +%FT%TZ)"
fogsum-trial start center-{0..2}
fogsum token list
expect_failure 'operator-1 has been removed' token list --config alice/config.yaml
fogsum-trial stop
