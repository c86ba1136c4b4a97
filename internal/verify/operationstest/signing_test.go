//go:build linux

package operationstest

import (
	"strings"
	"testing"
)

// oak is too small for an amendment, so its meters use one epoch key in three epochs.
func TestSigningManual(test *testing.T) {
	t := newTrial(test)
	output := t.runScript(t.extractGridSetup() + t.extractCommands("signing.md") + `
printf '%s\n' action,meter retire,ash-1 >retire.csv
fogsum roster change retire.csv --from 720h --output later.proposal
fogsum authority sign deputy later.proposal --output later.signed --yes --except size:ash --reason trial
fogsum roster apply later.signed
if fogsum roster rotate ash --from 1h --output refused.proposal || [[ -e refused.proposal ]]; then exit 1; fi
printf '%s\n' action,meter,replaces swap,elm-43,elm-9 >first.csv
printf '%s\n' action,meter,replaces swap,elm-44,elm-9 >second.csv
fogsum-trial keygen elm-{43,44} >keys.csv
fogsum roster change first.csv --keys keys.csv --from 48h --output first.proposal
if fogsum roster change second.csv --keys keys.csv --from 48h --output second.proposal; then exit 1; fi
fogsum roster withdraw "$(fogsum roster queue | awk '/[+]elm-43/ { print $1 }')"
fogsum roster change second.csv --keys keys.csv --from 48h --output second.proposal
sleep 30
` + exportEpilogue)
	t.Log(output)
	for _, expected := range []string{
		"Rosters applied: 2, already present: 2", "only with the exception size:ash",
		"the authority would refuse this proposal", "--cancel-scheduled", "-elm-8 +elm-42",
		"could not sign both this and the outstanding proposal",
	} {
		if !strings.Contains(output, expected) {
			t.Errorf("the output lacks %q", expected)
		}
	}
	t.checkGridTotals(
		membershipChange{"monday.proposal", map[string][]string{
			"elm": listMeters("elm", 41, 7), "oak": listMeters("oak", 11),
		}},
		membershipChange{"tuesday.proposal", map[string][]string{
			"elm": listMeters("elm", 42, 7, 8), "oak": listMeters("oak", 12),
		}},
		membershipChange{"deputy.proposal", nil})
}
