# shellcheck shell=bash

query() { psql -XAt grid -c "$1"; }

# wait_for_new_total waits until the database has a total of an interval that is still open.
wait_for_new_total() {
  local now=$EPOCHSECONDS
  until [[ $(query "SELECT count(total_wh) FROM fogsum.totals WHERE interval_end > to_timestamp($now)") != 0 ]]; do
    sleep 0.5
  done
}

fogsum center archive archive >run/archive.log 2>&1 &
archive_pid=$!
until grep -q 'stored a snapshot' run/archive.log; do sleep 0.2; done

# manual: createdb
# manual: psql grid -c 'SELECT

echo '# A second export continues while the first is paused, and then killed, and a center node is killed.'
first_pid=${export_pid:?}
fogsum export 'dbname=grid' --token-file postgres.token >>export.log 2>&1 &
export_pid=$!
fogsum export files --included=false --token-file postgres.token >>export.log 2>&1 &
files_pid=$!
wait_for_new_total
kill -STOP "$first_pid"
kill -KILL "$(<run/center-0.pid)"
wait_for_new_total
kill -KILL "$first_pid"

echo '# The export outlasts the loss of every center disk.'
kill "$archive_pid"
wait "$archive_pid"
fogsum-trial stop center-{0..2}
rm -r deployment/center-{0..2}/data
fogsum center restore archive --config deployment/center-0/config.yaml --keep-tokens
fogsum-trial start center-{0..2}
wait_for_new_total
grep 'the cursor has expired' export.log

until [[ $(query 'SELECT count(*) FROM fogsum.pending') == 0 ]]; do sleep 0.5; done

# manual: PGDATESTYLE=ISO psql grid -c '\copy
wait "$export_pid"
kill "$files_pid"
wait "$files_pid"
fogsum verify --deployment deployment/deployment.yaml files/*.jsonl | grep -F '(0 with meter lists)'
query 'SELECT to_json(totals) FROM fogsum.totals ORDER BY interval_start' >database.jsonl
fogsum totals --from "$(date -u -d '-1 hour' +%FT%TZ)" --output center.jsonl \
  --to "$(query "SELECT to_json(covered_until) #>> '{}' FROM fogsum.export_state")"
fogsum-trial stop
