# shellcheck shell=bash
# Follows the set-up of docs/grid.md. It checks what meters and the dashboard say about a
# missing enrollment, and about an outage of all fog nodes.
fogsum-trial keygen stray >/dev/null
fogsum-trial meters routes/elm.route stray
until grep not_enrolled run/stray.log; do sleep 1; done

for index in 0 1 2; do
  FOGSUM_CONFIG='' fogsum dashboard --url "https://127.0.74.1$index:7412" --ca deployment/ca.pem \
    --listen 127.0.0.1:0 >"dashboard-$index.log" 2>&1 &
  until grep -q http "dashboard-$index.log"; do sleep 0.2; done
done
CENTER_URLS=$(grep -oh 'http://[^ ]*' dashboard-?.log) FOG_PROCESS_IDS=$(cat run/fog-?.pid) node "$BROWSER_SCRIPT"
grep unreachable run/stray.log
grep unreachable run/elm-1.log
if grep not_enrolled run/elm-*.log; then exit 1; fi
