# shellcheck shell=bash
# Follows the set-up of docs/grid.md. It gives oak its own limit and deadline, closes yew,
# and hands the cluster to the browser script.
fogsum mesh set south --deadline 5500ms
until fogsum roster rotate oak --max-missing-permille 0 --from 24s --output limit.proposal; do sleep 1; done
sign_and_apply limit.proposal
fogsum neighborhood close yew --from 24s --output close.proposal
sign_and_apply close.proposal --except closure:yew
fogsum-trial stop elm-{38..40}

fogsum dashboard >dashboard.log 2>&1 &
until grep -q http dashboard.log; do sleep 0.2; done
CLUSTER_URL=$(grep -o 'http://[^ ]*' dashboard.log) node "$BROWSER_SCRIPT"
