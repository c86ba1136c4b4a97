# shellcheck shell=bash
# Follows the set-up of docs/grid.md. It precedes a scheduled rotation with a swap, and
# cancels a scheduled merge once the meters have installed it.
until fogsum roster rotate elm --from 66s --output rotation.proposal; do sleep 1; done
sign_and_apply rotation.proposal
fogsum neighborhood merge ash --into oak --from 90s --output merge.proposal
sign_and_apply merge.proposal --except={move,peers}:oak --except closure:ash

fogsum-trial keygen elm-41 >keys.csv
fogsum authority register authority keys.csv --manufacturer trial
printf '%s\n' action,meter,replaces swap,elm-41,elm-7 >swap.csv
fogsum roster change swap.csv --keys keys.csv --from 24s --output swap.proposal
sign_and_apply swap.proposal
fogsum roster apply swap.proposal.signed | grep 'applied: 0, already present: 2'
fogsum-trial meters routes/elm.route elm-41

until [[ $(cat run/{oak,ash}-*.log | grep -c set_up) -ge 40 ]] &&
  fogsum roster cancel oak --from 24s --output cancel.proposal; do sleep 1; done
sign_and_apply cancel.proposal --except={move,peers,size,holders}:{oak,ash}
sleep 60
