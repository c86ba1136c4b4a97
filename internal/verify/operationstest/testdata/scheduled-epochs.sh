# shellcheck shell=bash
# Follows the set-up of docs/grid.md. It undoes a merge once the meters have installed it, and
# precedes scheduled renewals with a swap, and with a merge that takes their keys.
fogsum neighborhood merge ash --into oak --from 90s --output merge.proposal
sign_and_apply merge.proposal --except={move,peers}:oak --except closure:ash
until [[ $(cat run/{oak,ash}-*.log | grep -c set_up) -ge 40 ]]; do sleep 1; done
{
  echo action,meter,neighborhood
  printf 'move,%s,ash\n' ash-{1..10}
} >undo.csv
until fogsum roster change undo.csv --from 18s --output undo.proposal; do sleep 1; done
sign_and_apply undo.proposal --except={move,peers,size,holders}:{oak,ash}

fogsum roster renew --from 1h --output renewal.proposal
sign_and_apply renewal.proposal --omit oak
# The keys of a renewal serve no other neighborhood, because meters that have installed it would refuse that.
if fogsum neighborhood merge yew --into oak --from 30s --output refused.proposal; then exit 1; fi
fogsum neighborhood merge oak --into yew --from 30s --output second-merge.proposal
sign_and_apply second-merge.proposal --except={move,peers,holders}:yew --except closure:oak
fogsum-trial keygen elm-41 >keys.csv
fogsum authority register authority keys.csv --manufacturer trial
printf '%s\n' action,meter,replaces swap,elm-41,elm-7 >swap.csv
fogsum roster change swap.csv --keys keys.csv --from 24s --output swap.proposal
sign_and_apply swap.proposal
fogsum roster apply swap.proposal.signed | grep 'applied: 0, already present: 2'
fogsum-trial meters routes/elm.route elm-41
sleep 80
