# shellcheck shell=bash

# export_final FILE writes the final rows.
export_final() { fogsum totals --from "$(<start-time)" --included --format jsonl | grep '"final":true' >"$1"; }

FOGSUM_TOKEN=$(fogsum token create before --scopes totals,meters)
export FOGSUM_TOKEN
until fogsum history status | grep 'Sealed until'; do sleep 1; done
export_final before.jsonl

echo '# A rehearsal without --drill is refused.'
mkdir rehearsal
tar -c -C deployment --exclude data . | tar -x -C rehearsal
if fogsum center restore center.backup --config rehearsal/operator-0/config.yaml --centers=127.0.74.{50..52} \
  --stopped-at "$(date -u +%FT%T.%NZ)" 2>refusal.txt; then exit 1; fi
grep 'still in service' refusal.txt

echo '# No center node, backup or archive has the segments.'
fogsum-trial stop center-{0..2}
rm -r deployment/center-*/data
fogsum center restore center.backup --config deployment/center-0/config.yaml --stopped-at "$(date -u +%FT%T.%NZ)"
fogsum-trial start center-{0..2}
FOGSUM_TOKEN=$(fogsum token create after --scopes totals,meters)
until export_final after.jsonl && ! grep -qFxvf after.jsonl before.jsonl; do sleep 0.5; done

echo '# The faulty meter spoils no later total.'
resumed_time=$(date -u +%FT%TZ)
until fogsum totals --from "$resumed_time" --format jsonl | grep '"neighborhood":"oak"' | grep '"published"'; do
  sleep 0.5
done
fogsum explain oak latest | grep 'Quarantined meters'
export_final after.jsonl
[[ $(grep -c undecodable after.jsonl) == "$(grep -c undecodable before.jsonl)" ]]
fogsum-trial stop
