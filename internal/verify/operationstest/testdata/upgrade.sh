# shellcheck shell=bash
# shellcheck disable=SC2154 # The test sets release, first_start, stored_count and expected_epoch, and defines follow_manual.
export FOGSUM_CONFIG=deployment/operator-0/config.yaml FOGSUM_TOKEN
FOGSUM_TOKEN=$(<token.txt)
chmod -R go= .
# The stored routes fix the addresses, so concurrent runs take turns.
exec 8>"${TMPDIR:-/tmp}/fogsum-upgrade-$release.lock"
flock 8

format_start() { date -u -d "@$((first_start + $1 * 10))" +%FT%TZ; }
get_open_offset() { echo $(((EPOCHSECONDS - CLOCK_LAG_SECONDS - first_start) / 10)); }

# export_outcomes COUNT waits until the first COUNT intervals have outcomes.
export_outcomes() {
  for _ in {1..240}; do
    fogsum totals --from "$(format_start 0)" --to "$(format_start "$1")" --included --format jsonl >upgraded.jsonl
    if (($(grep -c '"final":true' upgraded.jsonl) == $1)); then return; fi
    sleep 0.5
  done
  cat upgraded.jsonl
  exit 1
}

install_meter_firmware() {
  echo '# A meter keeps its record of what it has sent.'
  printf '%s\n' interval_start,wh "$(format_start 0),101" >conflict.csv
  fogsum meter run --state meters/m-1 --deployment deployment/deployment.yaml --readings conflict.csv \
    --listen 127.0.0.1:0 --exit-when-done 2>&1 | grep 'conflicts with an earlier one'
  for number in {1..5}; do
    echo interval_start,wh >"meters/m-$number.csv"
    for offset in $(seq "$stored_count" 40); do echo "$(format_start "$offset"),$((100 * number + offset))"; done >>"meters/m-$number.csv"
  done
  fogsum-trial meters elm.route m-{1..5}
}

systemctl() {
  case "$*" in
  'stop fogsum-fog' | 'stop fogsum-center' | 'enable --now fogsum-renew.timer') ;;
  'start fogsum-center') fogsum-trial start center-0 && install_meter_firmware ;;
  'start fogsum-fog') fogsum-trial start fog-{0..2} && export_outcomes $(($(get_open_offset) + 2)) ;;
  *) echo "no stand-in for systemctl $*" && exit 1 ;;
  esac
}

follow_manual

echo '# Totals continue, in an epoch with epoch keys, and every outcome verifies.'
export_outcomes $(($(get_open_offset) + 6))
fogsum roster show elm | grep -i "^epoch:* *$expected_epoch"
fogsum roster rotate elm --from 10m --output next.proposal # Every meter has synced, and uploaded its next key.
for file in outcomes.{csv,jsonl,parquet} upgraded.jsonl; do fogsum verify "$file" --deployment deployment/deployment.yaml; done
fogsum-trial stop
